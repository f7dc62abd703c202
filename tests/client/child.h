#pragma once

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <iostream>
#include <utility>

namespace ff {

// A forked process that runs a part of a test. It is killed if the test ends first.
class Child {
 public:
  template <typename Body>
  explicit Child(Body body) : pid_(fork()) {
    if (pid_ != 0) return;
    try {
      body();
    } catch (const std::exception& error) {
      ADD_FAILURE() << error.what();
    }
    std::cout.flush();
    _exit(testing::Test::HasFailure() ? 1 : 0);
  }
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child() {
    if (pid_ == 0) return;
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  [[nodiscard]] pid_t pid() const { return pid_; }
  // Waits for its end.
  [[nodiscard]] bool passes() {
    int status = -1;
    waitpid(std::exchange(pid_, 0), &status, 0);
    return status == 0;
  }

 private:
  pid_t pid_;
};

// Lets a process wait until another has come to some point.
class Signpost {
 public:
  Signpost() { EXPECT_EQ(pipe(ends_.data()), 0); }
  Signpost(const Signpost&) = delete;
  Signpost& operator=(const Signpost&) = delete;
  ~Signpost() {
    for (const int end : ends_) close(end);
  }

  void reach() const { EXPECT_EQ(::write(ends_[1], "", 1), 1); }
  void await() const {
    pollfd reached{ends_[0], POLLIN};
    char unused = 0;
    if (poll(&reached, 1, 60'000) != 1 || ::read(ends_[0], &unused, 1) != 1) {
      throw std::runtime_error("the other process never got there");
    }
  }

 private:
  std::array<int, 2> ends_{};
};

}  // namespace ff
