// Writes a job's accesses as a trace that `fairfetch bench` and `fairfetch sim` replay.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "base/file_descriptor.h"
#include "client/region_handle.h"

namespace ff {

// What a line of the trace says, with its letter there.
enum class TracedOp : char { kRead = 'r', kWrite = 'w', kReadRow = 'g', kWriteRows = 's' };

// A longer range is recorded as an access of its block, which moves less than twice its bytes.
inline constexpr std::size_t kMostTracedRowBytes = kBlockBytes / 2;

// Thread-safe. It buffers nothing, so the trace is whole however the process ends.
class TraceRecorder {
 public:
  // Null unless FAIRFETCH_TRACE names a file. Later jobs, of this process or of others that run
  // meanwhile, get FILE.2, FILE.3 and so on.
  static std::unique_ptr<TraceRecorder> from_environment();
  explicit TraceRecorder(std::string path);
  TraceRecorder(const TraceRecorder&) = delete;
  TraceRecorder& operator=(const TraceRecorder&) = delete;
  ~TraceRecorder();

  void record(TracedOp op, const RegionHandle& region, std::uint32_t block, Nanos think_ns,
              std::uint32_t stream);

 private:
  const std::string& label(const RegionHandle& region);
  void append(std::string_view text);
  void cut_short();

  std::string path_;
  FileDescriptor file_;
  std::mutex mutex_;
  bool is_cut_short_ = false;
  std::map<FullRegionId, std::string> labels_;  // Quoted.
  std::set<std::string> names_;
};

}  // namespace ff
