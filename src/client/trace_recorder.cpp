#include "client/trace_recorder.h"

#include <fcntl.h>
#include <sys/file.h>

#include <atomic>
#include <iomanip>

#include "base/error.h"
#include "client/forks.h"

namespace ff {
namespace {

// False if another process has the name. The lock lasts until this process ends, so that workers
// keep each other's traces however their jobs overlap.
bool claim(const std::string& path) {
  const ForkGuard guard;
  const int file = ::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666);
  if (file < 0) return true;
  if (::flock(file, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    ::close(file);
    return false;
  }
  close_in_children(file);
  return true;
}

}  // namespace

std::unique_ptr<TraceRecorder> TraceRecorder::from_environment() {
  static std::atomic<int> names = 0;
  const char* first = secure_getenv("FAIRFETCH_TRACE");
  if (first == nullptr || *first == '\0') return nullptr;
  while (true) {
    const int number = ++names;
    const std::string path = number == 1 ? first : fmt::format("{}.{}", first, number);
    if (claim(path)) return std::make_unique<TraceRecorder>(path);
  }
}

TraceRecorder::TraceRecorder(std::string path) : path_(std::move(path)), file_(path_) {
  check_system(file_ ? 0 : -1, "can't write the trace " + path_, FF_INVALID);
  file_ << "op,region,block,think_ns,stream\n";
}

TraceRecorder::~TraceRecorder() {
  if (!file_.flush()) std::fprintf(stderr, "fairfetch: the trace %s is cut short\n", path_.c_str());
}

void TraceRecorder::record(bool is_write, const std::string& region, std::uint32_t block,
                           Nanos think_ns, std::uint32_t stream) {
  const std::scoped_lock lock(mutex_);
  file_ << (is_write ? "w," : "r,") << std::quoted(region, '"', '"')
        << fmt::format(",{},{},{}\n", block, think_ns, stream);
}

}  // namespace ff
