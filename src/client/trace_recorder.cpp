#include "client/trace_recorder.h"

#include <fcntl.h>

#include <filesystem>
#include <iomanip>
#include <sstream>

#include "base/standard_streams.h"
#include "client/forks.h"

namespace ff {
namespace {

// Both need a ForkGuard.
FileDescriptor open_trace(const std::string& path, int flags) {
  reserve_standard_streams();
  FileDescriptor file(
      check_system(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | flags, 0666),
                   "can't write the trace " + path, FF_INVALID));
  close_in_children(file.get());
  return file;
}

void close_trace(FileDescriptor& file) {
  if (file.get() >= 0) stop_closing_in_children(file.get());
  file = {};
}

// The numbers that this process has taken, as locks on those bytes of the first trace. They last
// until it ends, so that workers keep each other's traces however their jobs overlap.
struct Claims {
  explicit Claims(std::string path) : first(std::move(path)), file(open_trace(first, 0)) {}
  Claims(const Claims&) = delete;
  Claims& operator=(const Claims&) = delete;
  ~Claims() { close_trace(file); }

  int take_next() {
    while (true) {
      const flock byte{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = ++last, .l_len = 1};
      if (::fcntl(file.get(), F_OFD_SETLK, &byte) == 0 || errno != EAGAIN) return last;
    }
  }

  std::string first;
  FileDescriptor file;
  std::uint32_t forks = fork_count();
  int last = 0;
};

int take_number(const std::string& first) {
  static Claims* claims = nullptr;
  const ForkGuard guard;
  if (claims == nullptr || claims->forks != fork_count() || claims->first != first) {
    const Claims* old = std::exchange(claims, new Claims(first));
    if (old != nullptr && old->first == first) claims->last = old->last;
    if (old != nullptr && old->forks == fork_count()) delete old;  // Not a parent's: see forks.h.
  }
  return claims->take_next();
}

// A trace's reader takes a line for an access, and trims its fields.
std::string plain_name(std::string name) {
  std::ranges::replace_if(
      name, [](unsigned char letter) { return letter < ' '; }, ' ');
  name.erase(name.find_last_not_of(' ') + 1);
  name.erase(0, name.find_first_not_of(' '));
  return name.empty() ? "unnamed" : name;
}

}  // namespace

std::unique_ptr<TraceRecorder> TraceRecorder::from_environment() {
  const char* chosen = secure_getenv("FAIRFETCH_TRACE");
  if (chosen == nullptr || *chosen == '\0') return nullptr;
  const std::string first = std::filesystem::absolute(chosen);
  const int number = take_number(first);
  return std::make_unique<TraceRecorder>(number == 1 ? first : fmt::format("{}.{}", first, number));
}

TraceRecorder::TraceRecorder(std::string path) : path_(std::move(path)) {
  {
    const ForkGuard guard;
    file_ = open_trace(path_, O_TRUNC);
  }
  append("op,region,block,think_ns,stream\n");
}

TraceRecorder::~TraceRecorder() {
  const ForkGuard guard;
  close_trace(file_);
}

void TraceRecorder::record(TracedOp op, const RegionHandle& region, std::uint32_t block,
                           Nanos think_ns, std::uint32_t stream) {
  const std::scoped_lock lock(mutex_);
  try {
    append(fmt::format("{},{},{},{},{}\n", static_cast<char>(op), label(region), block, think_ns,
                       stream));
  } catch (const std::bad_alloc&) {
    cut_short();  // The access has been made, so its call must not fail.
  }
}

// Private regions, and the versions of a name, may share theirs.
const std::string& TraceRecorder::label(const RegionHandle& region) {
  std::string& known = labels_[region.full_id];
  if (!known.empty()) return known;
  const std::string plain = plain_name(region.name);
  std::string name = plain;
  for (int number = 2; !names_.insert(name).second; ++number) {
    name = fmt::format("{}#{}", plain, number);
  }
  return known = (std::ostringstream() << std::quoted(name, '"', '"')).str();
}

void TraceRecorder::append(std::string_view text) {
  while (!text.empty() && !is_cut_short_) {
    const ssize_t written = TEMP_FAILURE_RETRY(::write(file_.get(), text.data(), text.size()));
    if (written > 0) {
      text.remove_prefix(written);
    } else {
      cut_short();
    }
  }
}

void TraceRecorder::cut_short() {
  if (std::exchange(is_cut_short_, true)) return;
  std::fprintf(stderr, "fairfetch: the trace %s is cut short\n", path_.c_str());
}

}  // namespace ff
