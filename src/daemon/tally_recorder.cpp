#include "daemon/tally_recorder.h"

#include <fstream>
#include <nlohmann/json.hpp>

#include "admin/admin_server.h"
#include "base/own_core.h"
#include "base/pack.h"

namespace ff {

void TallyRecorder::serve(AdminServer& admin) {
  admin.handle("/record", [this](const Json& request) {
    const bool on = request.at("on");
    const std::lock_guard lock(mutex_);
    thread_ = {};
    if (on) start();
    return Json::object();
  });
}

// The file is one MessagePack value after another.
void TallyRecorder::start() {
  std::ofstream out(file_, std::ios::binary);
  if (!out) fail(FF_INTERNAL, "can't write {}", file_.string());
  thread_ = std::jthread([this, out = std::move(out)](const std::stop_token& stop) mutable {
    pthread_setname_np(pthread_self(), "ff-tally");
    constexpr std::uint64_t kTalliesPerLook = 8;
    for (std::uint64_t bytes = 0, count = 0; bytes < kMaxBytes && out; ++count) {
      // On a poller's core it would delay the reads that the record is there to judge.
      if (count % kTalliesPerLook == 0) avoid_claimed_cores();
      const bool is_last = stop.stop_requested();
      const std::string record = pack(take_());
      out << record << std::flush;
      bytes += record.size();
      if (is_last) return;
      std::this_thread::sleep_for(std::chrono::nanoseconds(kPeriodNs));
    }
  });
}

std::filesystem::path tally_file(const ClusterConfig& config, Role role, std::size_t id) {
  return config.directory / fmt::format("{}-{}.tally", role_name(role), id);
}

std::vector<Tally> read_tallies(const std::filesystem::path& file) {
  std::ifstream in(file, std::ios::binary);
  if (!in) fail(FF_NOT_FOUND, "can't read {}", file.string());
  constexpr std::streamsize kChunkBytes = 1 << 20;
  std::vector<Tally> tallies;
  msgpack::unpacker unpacker;
  while (in) {
    unpacker.reserve_buffer(kChunkBytes);
    unpacker.buffer_consumed(in.read(unpacker.buffer(), kChunkBytes).gcount());
    for (msgpack::object_handle value; unpacker.next(value);) {
      value->convert(tallies.emplace_back());
    }
  }
  return tallies;
}

}  // namespace ff
