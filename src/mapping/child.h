// The program that `fairfetch run` starts, and the signals that concern it.
#pragma once

#include <csignal>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"

namespace ff::paging {

class Child {
 public:
  // Blocks the signals, so it comes before any thread is started.
  Child();

  // The program gets the descriptors that this process inherited. Of those, only stderr stays here.
  void start(std::vector<std::string> command);
  // Handles one signal. Returns whether there is still something to wait for.
  bool on_signal();

  [[nodiscard]] int signals() const { return signals_.get(); }
  // As a shell reports it.
  [[nodiscard]] int status() const { return status_.value_or(1); }

 private:
  sigset_t mask_{};
  FileDescriptor signals_;
  pid_t pid_ = 0;
  std::optional<int> status_;
};

}  // namespace ff::paging
