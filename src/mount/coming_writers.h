// Threads whose open for writing has been sent back, and whose lookups must now find a draft.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "base/clock.h"
#include "mount/callers.h"

namespace ff::mount {

// For an open that was sent back to come again.
inline constexpr Nanos kMostReturningNs = 60 * kSecond;

// Thread-safe.
class ComingWriters {
 public:
  enum class Chance : std::uint8_t { kNone, kPossible, kSure };

  void add(pid_t thread, const std::string& path) {
    const std::scoped_lock lock(mutex_);
    notes_[{thread, path}] = {Chance::kSure, clock_now()};
  }

  Chance chance_of(pid_t thread, const std::string& path) {
    const std::scoped_lock lock(mutex_);
    const auto found = notes_.find({thread, path});
    return found == notes_.end() ? Chance::kNone : found->second.chance;
  }

  // After a failed lookup. The kernel makes another if that one was to check a name that it had.
  void doubt(pid_t thread, const std::string& path) {
    const std::scoped_lock lock(mutex_);
    for (auto [at, end] = of_call(thread, path); at != end; ++at) {
      at->second.chance = Chance::kPossible;
    }
  }

  // The thread has come to an open. Returns what its chance was.
  Chance remove(pid_t thread, const std::string& path) {
    const Chance chance = chance_of(thread, path);
    const std::scoped_lock lock(mutex_);
    const auto [first, end] = of_call(thread, path);
    notes_.erase(first, end);
    return chance;
  }

  // Their lookups may now be of the new folder.
  void follow(const std::string& from, const std::string& to) {
    const std::scoped_lock lock(mutex_);
    for (const auto& [call, note] : Notes(notes_)) {
      const auto& [thread, path] = call;
      if (path.starts_with(from)) notes_[{thread, to + path.substr(from.size())}] = note;
    }
  }

  void remove_older_than(Nanos time) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(notes_, [&](const auto& each) { return each.second.since < time; });
  }

 private:
  struct Note {
    Chance chance = Chance::kNone;
    Nanos since = 0;
  };
  using Notes = std::map<std::pair<pid_t, std::string>, Note>;

  // A thread makes one call at a time, but unknown callers may be many.
  std::pair<Notes::iterator, Notes::iterator> of_call(pid_t thread, const std::string& path) {
    if (thread == kUnknownCaller) return notes_.equal_range({thread, path});
    return {notes_.lower_bound({thread, ""}), notes_.lower_bound({thread + 1, ""})};
  }

  std::mutex mutex_;
  Notes notes_;
};

}  // namespace ff::mount
