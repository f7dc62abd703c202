// The program that `fairfetch run` starts, and the signals that concern it.
#pragma once

#include <sys/resource.h>

#include <csignal>
#include <optional>
#include <string>
#include <vector>

#include "mapping/witness.h"

namespace ff::paging {

class Child {
 public:
  // Blocks the signals, so it comes before any thread is started. It also raises this process's
  // limits on files. The program will get all of these as they were.
  Child();

  // The program gets the descriptors that this process inherited. Of those, only stderr stays here.
  void start(std::vector<std::string> command);
  // Handles one signal. Returns whether there is still something to wait for.
  bool on_signal();

  [[nodiscard]] int signals() const { return signals_.get(); }
  // As a shell reports it.
  [[nodiscard]] int status() const { return status_.value_or(1); }
  [[nodiscard]] bool was_interrupted() const { return was_interrupted_; }

 private:
  [[noreturn]] void become_program(char* const* arguments, int report) const;
  void pass_on(const signalfd_siginfo& signal) const;
  [[nodiscard]] bool has_own_group() const;
  [[nodiscard]] int stop_for_terminal() const;
  void stop_with_program(int signal) const;

  Witness witness_;
  sigset_t mask_{};
  sighandler_t child_action_;  // For SIGCHLD, which this process can't ignore.
  FileDescriptor signals_;
  rlimit descriptor_limit_;
  rlimit size_limit_;
  pid_t pid_ = 0;
  bool is_leader_ = false;  // Whether in a plain run it would have a process group to itself.
  std::optional<int> status_;
  bool was_interrupted_ = false;
  // Signals, or zero: the one that has stopped the program, and one that is to stop this process.
  int stopped_by_ = 0;
  int to_stop_by_ = 0;
};

}  // namespace ff::paging
