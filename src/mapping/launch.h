// `fairfetch run` becomes its program, so that shells, terminals and signals meet nothing in
// between. The pager is a process apart. See journal/detached-pager.md.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"

namespace ff::paging {

// Forks, and returns true in the new process. That has a session of its own, takes no signal that
// can be blocked, and is no child that the program could wait for. Of the descriptors that the
// program will inherit it has only stderr, and its limits on files are raised.
bool detach();

// Replaces this process. Like a shell, it takes a file that Linux can't run for a script.
[[noreturn]] void become(std::vector<std::string> command);

// Gives a descriptor that can be read once the process has ended.
FileDescriptor watch_process(pid_t process);

// Watches some process behind the fence whose environment has this entry, or gives no descriptor.
// Such a one may be starting a program, or be a static one, and so have no link to the pager.
FileDescriptor watch_any_process_with(std::string_view entry);

}  // namespace ff::paging
