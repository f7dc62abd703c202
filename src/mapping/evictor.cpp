#include "mapping/evictor.h"

#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>

#include "mapping/last_thread.h"
#include "mapping/rights.h"
#include "mapping/signal_block.h"

namespace ff::paging {
namespace {

[[noreturn]] void die_of_sigbus() {
  std::signal(SIGBUS, SIG_DFL);
  sigset_t bus;
  sigemptyset(&bus);
  sigaddset(&bus, SIGBUS);
  ::pthread_sigmask(SIG_UNBLOCK, &bus, nullptr);
  std::raise(SIGBUS);
  ::_exit(128 + SIGBUS);  // A container's first process is immune to signals.
}

// For a thread with a table of its own. Holding a copy would keep a pipe from seeing its end.
int programs_stderr() {
  return static_cast<int>(
      ::syscall(SYS_pidfd_getfd, ::syscall(SYS_pidfd_open, ::getpid(), 0), STDERR_FILENO, 0));
}

Note receive_answer(const FileDescriptor& link) {
  const std::optional<Note> note = receive_note(link);
  if (!note) fail(FF_UNAVAILABLE, "the pager has gone");
  if (note->kind == Note::Kind::kFatal) die_of_sigbus();
  return *note;
}

Userfault::Scope scope_for(const Evictor::Options& options) {
  return options.transparent ? Userfault::Scope::kSystemCalls : Userfault::Scope::kWhatIsAllowed;
}

}  // namespace

void die_of_lost_memory(std::string_view reason, int stream) {
  std::array<char, 512> line;
  const auto text = fmt::format_to_n(line.data(), line.size(), "{}: {}\n", kLostMemory, reason);
  std::ignore = ::write(stream, line.data(), text.out - line.data());
  die_of_sigbus();
}

Evictor::Evictor(FileDescriptor link, std::span<std::byte> memory, const Options& options)
    : link_(std::move(link)),
      memory_(memory),
      options_(options),
      userfault_(Userfault::open(scope_for(options),
                                 options.writable ? Userfault::Reports::kAllChanges
                                                  : Userfault::Reports::kAllButDrops,
                                 reports_forks_),
                 reinterpret_cast<std::uintptr_t>(memory.data())),
      brake_(options.transparent ? Userfault::open(Userfault::Scope::kSystemCalls,
                                                   Userfault::Reports::kNoChanges, reports_forks_)
                                 : FileDescriptor(),
             userfault_.address(0)) {
  if (reports_forks_) {
    // A new page, as the pager may not yet have let go of a child's copy.
    ::syscall(SYS_mmap, options.brake.data(), kBlockBytes, PROT_READ,
              MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0L);
    brake_.watch(brake_.place(reinterpret_cast<std::uintptr_t>(options.brake.data())), 1);
  }
  const FileDescriptor shared(check_system(::memfd_create("fairfetch", MFD_CLOEXEC), "memfd"));
  // The pager gives it its size, which a limit on this process's files might forbid.
  exchange_ = map_exchange(shared);
  exchange_.advise(MADV_DONTFORK);
  extractor_.emplace(Extractor::Parts{memory, options.writable, userfault_, exchange(), lifeline_});

  FileDescriptor far_end = options.transparent ? lifeline_.connect() : FileDescriptor();
  const FileDescriptor process(
      options.transparent
          ? check_system(static_cast<int>(::syscall(SYS_pidfd_open, ::getpid(), 0)), "pidfd")
          : -1);
  const std::array descriptors{userfault_.descriptor(), shared.get(), brake_.descriptor(),
                               far_end.get(), process.get()};
  const Note hello{.kind = Note::Kind::kHello,
                   .descriptors = options.transparent ? 5U : 2U,
                   .base = userfault_.address(0),
                   .staging = extractor_->staging(),
                   .count = static_cast<std::uint32_t>(memory.size() / kBlockBytes - 1)};
  const bool is_sent = send_note(link_, hello, std::span(descriptors).first(hello.descriptors));
  if (!options.transparent) {
    check_system(is_sent ? 0 : -1, "can't reach the pager", FF_LIMIT);
    return;
  }
  if (!is_sent) ::shutdown(link_.get(), SHUT_RDWR);  // Its last word may still be there.
  far_end = {};
  space_ = receive_answer(link_).space;
  lifeline_.arm();
}

// The pager must not see the link end before the thread has, which may be waiting for it.
Evictor::~Evictor() {
  lifeline_.disarm();
  stopping_ = true;
  ::shutdown(link_.get(), SHUT_RD);
  if (stage_ == Stage::kRunning) ::pthread_join(thread_, nullptr);
}

Exchange& Evictor::exchange() const { return *reinterpret_cast<Exchange*>(exchange_.data()); }

void Evictor::mark(std::span<std::byte> pages) const {
  for (const int advice : {MADV_NOHUGEPAGE, MADV_DONTDUMP}) advise(pages, advice);
  if (!reports_forks_) advise(pages, MADV_DONTFORK);
}

void Evictor::watch(std::span<std::byte> pages) const {
  userfault_.watch(userfault_.place(reinterpret_cast<std::uintptr_t>(pages.data())),
                   pages.size() / kBlockBytes);
  mark(pages);
}

void Evictor::start() {
  const SignalBlock block;
  const auto body = [](void* self) -> void* {
    const Uncounted uncounted;
    static_cast<Evictor*>(self)->run();
    return nullptr;
  };
  // By its odd size, a forked child gets the stack of its parent's evictor again. It then needs no
  // malloc, whose lock may be held by a thread that is gone.
  pthread_attr_t attributes;
  std::size_t stack_bytes = 0;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_getstacksize(&attributes, &stack_bytes);
  ::pthread_attr_setstacksize(&attributes, stack_bytes + 5 * kBlockBytes);
  start_uncounted([&] {
    errno = ::pthread_create(&thread_, &attributes, body, this);
    ::pthread_attr_destroy(&attributes);
    check_system(errno == 0 ? 0 : -1, "can't start a thread", FF_LIMIT);
  });
  stage_.wait(Stage::kUnstarted);
  if (stage_ == Stage::kFailed) {
    ::pthread_join(thread_, nullptr);
    fail(FF_DENIED, "close_range is refused");
  }
  if (options_.transparent) close_descriptors();
}

void Evictor::ask(Request request, std::span<std::byte> pages) {
  const std::span<std::byte> doorbell = memory_.last(kBlockBytes);
  exchange().request_first = pages.empty() ? 0 : (pages.data() - memory_.data()) / kBlockBytes;
  exchange().request_pages = pages.size() / kBlockBytes;
  exchange().request = request;
  while (exchange().request != Request::kNone) {
    advise(doorbell, MADV_DONTNEED_LOCKED);
    std::ignore = std::byte{*static_cast<volatile std::byte*>(doorbell.data())};
  }
}

void Evictor::prepare_fork(const FileDescriptor& child_link, void (*bring_back)()) const {
  send_note(child_link, {.kind = Note::Kind::kFork, .space = space_});
  receive_answer(child_link);
  bring_back();
  send_note(child_link, {.kind = Note::Kind::kCopyTable});
  receive_answer(child_link);
}

void Evictor::leave() {
  stopping_ = true;
  if (stage_ != Stage::kRunning) {
    lifeline_.disarm();
    close_descriptors();  // The pager then lets go of the memory too.
    return;
  }
  ask(Request::kLeave);
  ::pthread_join(thread_, nullptr);
  // The kernel counts the thread a little longer.
  while (::tgkill(::getpid(), static_cast<pid_t>(exchange().evictor_thread), 0) == 0)
    ::sched_yield();
}

void Evictor::run() try {
  ::pthread_setname_np(::pthread_self(), "ff-evictor");
  const bool is_ready = !options_.transparent || hide_descriptors();
  if (is_ready) {
    lifeline_.disarm();
    exchange().evictor_thread = ::gettid();
    if (options_.transparent) drop_capabilities();
  }
  stage_ = is_ready ? Stage::kRunning : Stage::kFailed;
  stage_.notify_one();
  if (!is_ready) return;

  std::optional<LastThreadWatch> watch;
  if (options_.transparent) watch.emplace();
  while (true) {
    for (bool has_note = !watch; !has_note; has_note = watch->await(link_)) {
      follow_programs_rights();
    }
    std::optional<Note> note = receive_note(link_);
    if (!note && stopping_) return;
    if (!note) fail(FF_UNAVAILABLE, "the pager has gone");
    if (note->kind == Note::Kind::kFatal) die_of_sigbus();
    if (note->kind != Note::Kind::kEvict) continue;
    extractor_->evict(*note);
    send_note(link_, *note);
  }
} catch (const std::exception& error) {
  die_of_lost_memory(error.what(), options_.transparent ? programs_stderr() : STDERR_FILENO);
}

// Gives this thread a table of its own, without the program's files: a pipe must see its end.
// Containers allow close_range, where they refuse unshare.
bool Evictor::hide_descriptors() const {
  std::array keep{link_.get(), userfault_.descriptor(), brake_.descriptor(),
                  lifeline_.descriptor()};
  std::ranges::sort(keep);
  if (::close_range(keep.back() + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return false;
  int next = 0;
  for (const int descriptor : keep) {
    if (descriptor > next) ::close_range(next, descriptor - 1, 0);
    next = descriptor + 1;
  }
  return true;
}

// In the program's table.
void Evictor::close_descriptors() const {
  for (const int each :
       {link_.get(), userfault_.descriptor(), brake_.descriptor(), lifeline_.descriptor()})
    ::close(each);
}

}  // namespace ff::paging
