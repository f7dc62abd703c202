#include "mapping/process_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>

namespace ff::paging {
namespace {

// The last value of the line that begins with `field`.
std::string last_value(const std::string& path, std::string_view field) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(field)) return line.substr(line.rfind('\t') + 1);
  }
  return "";
}

}  // namespace

ProcessFolder::ProcessFolder(const FileDescriptor& pidfd)
    : process_(last_value(fmt::format("/proc/self/fdinfo/{}", pidfd.get()), "Pid:")) {}

// The folder of tasks has a link for each, and two more.
std::size_t ProcessFolder::count_threads() const {
  struct stat tasks {};
  const std::string path = fmt::format("/proc/{}/task", process_);
  return ::stat(path.c_str(), &tasks) == 0 ? tasks.st_nlink - 2 : 0;
}

const std::string& ProcessFolder::thread(std::uint32_t own_id) const {
  if (own_id == found_id_) return found_;
  const auto is_found_as = [&](const std::string& id) {
    found_ = fmt::format("{}/task/{}", process_, id);
    return last_value(fmt::format("/proc/{}/status", found_), "NSpid:") == std::to_string(own_id);
  };
  bool is_found = is_found_as(std::to_string(own_id));
  std::error_code error;
  for (std::filesystem::directory_iterator each(fmt::format("/proc/{}/task", process_), error), end;
       !is_found && each != end; each.increment(error)) {
    is_found = is_found_as(each->path().filename());
  }
  found_id_ = is_found ? own_id : 0;
  if (!is_found) found_ = process_;
  return found_;
}

int ProcessFolder::count_ancestors() const {
  int count = 0;
  for (std::string id = process_; !id.empty(); ++count) {
    id = last_value(fmt::format("/proc/{}/status", id), "PPid:");
  }
  return count;
}

void ProcessFolder::kill() const {
  const FileDescriptor folder(::open(("/proc/" + process_).c_str(), O_RDONLY | O_CLOEXEC));
  ::syscall(SYS_pidfd_send_signal, folder.get(), SIGKILL, nullptr, 0);
}

}  // namespace ff::paging
