#include "server_daemon/restart_notes.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "base/clock.h"
#include "daemon/repeat.h"

namespace ff {
namespace {

constexpr Nanos kNotesPerAbsence = 6;
// A disk that takes a minute more than this, at 100 MB/s, may never finish.
constexpr Nanos kSlowestNsPerByte = 10;
constexpr Nanos kDiskSlackNs = 60 * kSecond;

}  // namespace

void send_note(const ClusterConfig& config, const RestartNote& note) {
  // Controllers that hang must leave time for those that don't. A note that prolongs no wait must
  // not hold the stop up for long.
  const bool prolongs_wait = note.saved_incarnation == 0 || note.wait_ns != 0;
  const Nanos patience_ns = prolongs_wait ? std::max(config.timing.absence_ns, kSecond) : kSecond;
  const Nanos timeout_ns = patience_ns / (2 * std::max<Nanos>(std::ssize(config.controllers), 1));
  for (const ControllerConfig& controller : config.controllers) {
    try {
      admin_call(controller.admin, config.secret, kRestartNotePath,
                 {{"server", note.server},
                  {"saved_incarnation", note.saved_incarnation},
                  {"wait_ns", note.wait_ns},
                  {"shards", note.shards}},
                 timeout_ns);
    } catch (const std::exception& error) {
      spdlog::debug("{}", error.what());  // They are stopped first when the whole cluster is.
    }
  }
}

std::jthread report_progress(const ClusterConfig& config, ServerId id, std::uint64_t bytes) try {
  if (config.timing.absence_ns == 0) return {};
  const Nanos until = clock_now() + kDiskSlackNs + static_cast<Nanos>(bytes) * kSlowestNsPerByte;
  return std::jthread([&config, id, until](const std::stop_token& stop) {
    repeat(config.timing.absence_ns / kNotesPerAbsence, stop, [&] {
      if (clock_now() < until) send_note(config, {.server = id});
    });
  });
} catch (const std::exception&) {
  return {};  // A server that is short of threads or memory must still save.
}

}  // namespace ff
