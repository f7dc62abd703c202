// What a request leaves unsaid about the thread that made it, read from /proc.
#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <cstdint>
#include <optional>

namespace ff::mount {

// The kernel gives this id to every thread outside the mount's PID namespace.
inline constexpr pid_t kUnknownCaller = 0;

// The flags that make an opening's mode.
inline constexpr int kModeFlags = O_ACCMODE | O_APPEND;

// Whether Ctrl-C or a signal that will end it is waiting, or is ending it. Empty if the thread
// can't be seen.
std::optional<bool> is_told_to_end(pid_t thread);

// kUnknownCaller if the thread can't be seen.
pid_t process_of(pid_t thread);

// These are false if the thread can't be seen.
bool is_exiting(pid_t thread);
bool has_open(pid_t thread, std::uint64_t inode, int mode);
bool are_of_one_process(pid_t thread, pid_t other);

}  // namespace ff::mount
