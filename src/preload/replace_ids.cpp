// The C library repeats a change of user or group in every thread, and aborts if the results
// differ. A program that has changed its own thread's rights knows nothing of the evictor's, so
// that thread ends first.
#include "mapping/rights.h"
#include "preload/far.h"

namespace ff::paging {
namespace {

// The real, effective and saved user, and then group.
using Ids = std::array<id_t, 6>;

Ids evictors_ids;

Ids own_ids() {
  Ids ids{};
  ::getresuid(ids.data(), &ids[1], &ids[2]);
  ::getresgid(&ids[3], &ids[4], &ids[5]);
  return ids;
}

template <typename Function, typename... Words>
int change_ids(Function* function, Words... words) {
  if (Arena* arena = far_arena();
      arena != nullptr &&
      (own_ids() != evictors_ids || rights_to_change_ids(0).effective !=
                                        rights_to_change_ids(arena->evictor_thread()).effective)) {
    arena->leave();
  }
  const int result = function(words...);
  if (result == 0) note_evictors_ids();
  return result;
}

}  // namespace

void note_evictors_ids() {
  if (far_arena() != nullptr && far->arena.is_own_process()) evictors_ids = own_ids();
}

FF_REPLACE int setuid(uid_t user) noexcept { return change_ids(next().setuid, user); }

FF_REPLACE int seteuid(uid_t user) noexcept { return change_ids(next().seteuid, user); }

FF_REPLACE int setreuid(uid_t real, uid_t effective) noexcept {
  return change_ids(next().setreuid, real, effective);
}

FF_REPLACE int setresuid(uid_t real, uid_t effective, uid_t saved) noexcept {
  return change_ids(next().setresuid, real, effective, saved);
}

FF_REPLACE int setgid(gid_t group) noexcept { return change_ids(next().setgid, group); }

FF_REPLACE int setegid(gid_t group) noexcept { return change_ids(next().setegid, group); }

FF_REPLACE int setregid(gid_t real, gid_t effective) noexcept {
  return change_ids(next().setregid, real, effective);
}

FF_REPLACE int setresgid(gid_t real, gid_t effective, gid_t saved) noexcept {
  return change_ids(next().setresgid, real, effective, saved);
}

FF_REPLACE int setgroups(std::size_t count, const gid_t* groups) noexcept {
  return change_ids(next().setgroups, count, groups);
}

FF_REPLACE int initgroups(const char* user, gid_t group) {
  return change_ids(next().initgroups, user, group);
}

}  // namespace ff::paging
