// Starts far memory when the library is loaded.
#include "mapping/pager_version.h"
#include "preload/c_library.h"
#include "preload/far.h"

namespace ff::paging {

Far* far = nullptr;

namespace {

// Valgrind runs one thread at a time, so the evictor would stand still during a fault.
bool is_under_valgrind() {
  const char* libraries = std::getenv("LD_PRELOAD");
  return libraries != nullptr &&
         std::string_view(libraries).find("/vgpreload_core-") != std::string_view::npos;
}

void check_version(const char* pager_name) {
  if (std::string_view(pager_name).ends_with(version_suffix())) return;
  ::dprintf(STDERR_FILENO,
            "fairfetch: %s keeps all its memory local, since another release was installed after "
            "its `fairfetch run` began\n",
            program_invocation_short_name);
  fail(FF_INVALID, "the pager has another version");
}

// `fairfetch run` has checked what it can for the first program. A descendant that can't reach the
// pager or have a userfaultfd, as after a change of user, runs with all its memory local.
__attribute__((constructor)) void start() {
  const int saved = errno;
  const char* pager_name = std::getenv(kPagerVariable);
  if (pager_name != nullptr && !has_sanitizers_allocator() && !is_under_valgrind()) {
    register_fork_handlers();
    try {
      // An emulator has none, and would take gigabytes to note the addresses that Far reserves.
      Userfault::open(Userfault::Scope::kSystemCalls);
      check_version(pager_name);
      if (!is_fenced(kArenaZone)) fail(FF_DENIED, "it was given only the environment of a job");
      far = new Far(pager_name);
      far->arena.start_evictor();
      note_evictors_ids();
      find_fork_flag();
      redirect_fork_handlers();
      start_heap();
      redirect_mapping_calls();
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    }
  }
  errno = saved;
}

}  // namespace

// AddressSanitizer would otherwise refuse to be loaded after this library.
FF_REPLACE const char* __asan_default_options() { return "verify_asan_link_order=0"; }

}  // namespace ff::paging
