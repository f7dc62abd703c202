// Forked workers that share their parent's job, and are killed or paused at any point.
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <thread>

#include "session.h"

namespace promise {
namespace {

using std::chrono::milliseconds;

constexpr std::int64_t kWorkNs = 3'000'000'000;
constexpr milliseconds kPause(700);  // Longer than a lease.

void work(Session& session, std::int64_t until_ns) {
  std::vector<std::function<void()>> steps;
  for (const char* name : {"mix", "rows", "counters", "ranges", "private", "private", "watch"}) {
    steps.push_back(make_step(name, session));
  }
  for (Dice dice; now_ns() < until_ns; std::this_thread::sleep_for(milliseconds(10))) {
    steps[dice.below(steps.size())]();
  }
}

// Gives the child the parent's job and regions, by inheriting them or by their numbers.
ff_status take_over(Session& child, Session& parent, const std::string& token) {
  child.job = parent.job;
  ff_status status = child.call([&] {
    return token.empty() ? ff_inherit(child.job) : ff_join(token.c_str(), nullptr, &child.job);
  });
  for (const auto member :
       {&Session::shared, &Session::sealed, &Session::rows, &Session::counters, &Session::own}) {
    Region& region = child.*member = parent.*member;
    if (token.empty() || status != FF_OK) continue;
    status = child.call([&] { return ff_reopen(child.job, region.id, "again", &region.handle); });
  }
  return status;
}

// `cached` is a sealed block that the parent has just read.
[[noreturn]] void be_worker(Session& parent, const std::string& token, std::uint64_t cached) {
  std::filesystem::path path = parent.record.path();
  Record record(path.replace_extension().string() + "+" + std::to_string(Dice()()) + ".calls");
  Session session{record};
  const std::jthread ticker(record_ticks, std::ref(record));
  const ff_status status = take_over(session, parent, token);
  if (status != FF_OK) std::_Exit(status == FF_UNAVAILABLE ? 0 : 1);
  make_step("mix", session)();
  if (ff_peek(session.sealed.handle, cached, nullptr) == FF_OK) {
    record.add({now_ns(), now_ns(), 0, 0, 0, 1, Kind::kSharedHit, FF_OK});
  }
  const std::int64_t until_ns = now_ns() + kWorkNs;
  std::thread second(work, std::ref(session), until_ns);
  work(session, until_ns);
  second.join();
  session.detach();
  std::_Exit(0);
}

// Forks a child that ends with its parent. The parent goes on only once that is arranged, since a
// child that was stopped before would stay for ever.
pid_t fork_tied() {
  std::array<int, 2> ends{};
  const pid_t parent = getpid();
  const pid_t child = pipe(ends.data()) == 0 ? fork() : -1;
  if (child < 0) throw std::system_error(errno, std::generic_category(), "fork");
  if (child == 0 && (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent)) std::_Exit(1);
  close(ends[1]);
  for (char unused = 0; child != 0 && read(ends[0], &unused, 1) < 0 && errno == EINTR;) continue;
  close(ends[0]);
  return child;
}

}  // namespace

void use_workers(Session& session) {
  if (session.own.handle == nullptr) return make_step("private", session)();
  Dice dice;
  Block data;
  const std::uint64_t cached = dice.below(session.sealed.blocks);
  session.call([&] { return ff_read(session.sealed.handle, cached, &data); }, Kind::kCall);
  std::vector<pid_t> children;
  for (const std::string token : {"", ff_job_token(session.job)}) {
    const pid_t child = fork_tied();  // The private region goes with the parent.
    if (child == 0) be_worker(session, token, cached);
    children.push_back(child);
  }
  const std::int64_t start_ns = now_ns();
  work(session, start_ns + static_cast<std::int64_t>(dice.rank(kWorkNs / 100'000) * 100'000));
  const pid_t victim = children[dice.below(children.size())];
  const int signal = dice.below(2) == 0 ? SIGKILL : SIGSTOP;
  kill(victim, signal);
  work(session, now_ns() + std::chrono::nanoseconds(kPause).count());
  kill(victim, SIGCONT);
  work(session, start_ns + kWorkNs);
  for (const pid_t child : children) {
    int ending = 0;
    while (waitpid(child, &ending, 0) < 0 && errno == EINTR) continue;
    const bool is_right = ending == 0 || (child == victim && ending == signal);
    session.record.add({start_ns, now_ns(), static_cast<std::uint64_t>(ending), 0, 0, 1,
                        Kind::kWorker, static_cast<std::uint8_t>(is_right ? FF_OK : FF_INTERNAL)});
  }
}

}  // namespace promise
