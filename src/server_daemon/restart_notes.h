// What a server tells the controllers while it has no links, so that they go on awaiting it. A note
// that is lost costs copying, or leaves it unknown that this server took no write in another's
// place.
#pragma once

#include <thread>

#include "config/config.h"
#include "protocol/last_word.h"

namespace ff {

// Both are calls to a controller. The second answers as why_not_at_rest does.
inline constexpr const char* kRestartNotePath = "/server/restart_note";
inline constexpr const char* kUnrestPath = "/unrest";

// To every controller. It never throws.
void send_note(const ClusterConfig& config, const RestartNote& note);

// Until it is destroyed, the thread says that the server is saving or loading so many bytes. It
// gives up on a disk that hangs.
std::jthread report_progress(const ClusterConfig& config, ServerId id, std::uint64_t bytes);

}  // namespace ff
