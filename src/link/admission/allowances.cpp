#include "link/admission/allowances.h"

#include <algorithm>
#include <utility>

namespace ff {
namespace {

// A round is long enough for a rate, and for the last allowances to have reached the servers.
constexpr Nanos kLeastRoundNs = 4 * kMillisecond;
constexpr double kLeastRoundBytes = 256 * kWireBlockBytes;
// A server holds requests if they wait this long. A turn's own requests wait for each other too.
constexpr double kHeldNs = 500 * kMicrosecond;
constexpr double kHeldBytes = 48 * kWireBlockBytes;
// A server is the node's only one once nothing else has come for this long, and this much has.
constexpr Nanos kAloneNs = 200 * kMillisecond;
constexpr double kAloneBytes = 4096 * kWireBlockBytes;
// The node asks for less than it allows, so that a server which is due more can get to it.
constexpr double kBoundPrice = 1.05;
// One server paces its answers by itself. Asked at that same pace it would never hold any request,
// and would give another tenant each moment by which the node came late. A node that stalls for
// much of the time must ask for all of it in the rest.
constexpr double kAlonePrice = 1.0 / 3;
// Of what is spare. With less, scans that share a node with one long queue get their blocks late.
constexpr double kEvenPart = 0.75;
// However much the node's other traffic takes.
constexpr double kLeastPart = 1.0 / 9;

}  // namespace

void Allowances::add(const Answer& answer, double link_bytes_per_ns, Nanos now) {
  bytes_ += answer.bytes;
  if (answer.server != kNoServer) {
    const ServerId last = std::exchange(last_server_, answer.server);
    streak_bytes_ += answer.bytes;
    if (last != answer.server && last != kNoServer) {
      has_several_until_ = now + kAloneNs;
      streak_bytes_ = 0;
    }
  }
  if (answer.server != kNoServer && answer.traffic == TrafficClass::kPrefetch) {
    const ServerId source = answer.server;
    if (static_cast<double>(answer.waited_ns) > std::max(kHeldNs, kHeldBytes / link_bytes_per_ns))
      holders_[source].holds_until = now + kAllowanceLifeNs;
    if (const auto holder = holders_.find(source); holder != holders_.end()) {
      holder->second.bytes += answer.bytes;
      holder->second.held += answer.bytes * static_cast<double>(answer.waited_ns);
    }
  }
  const Nanos round_ns = now - round_from_;
  if (round_ns >= kLeastRoundNs &&
      static_cast<double>(round_ns) * link_bytes_per_ns >= kLeastRoundBytes)
    end_round(link_bytes_per_ns, now);
}

void Allowances::end_round(double link_bytes_per_ns, Nanos now) {
  const auto round_ns = static_cast<double>(now - std::exchange(round_from_, now));
  absl::erase_if(holders_, [&](const auto& holder) { return holder.second.holds_until <= now; });
  const double spare = link_bytes_per_ns - std::exchange(bytes_, 0) / round_ns;
  const auto count = static_cast<double>(holders_.size());
  double held = 0;
  for (const auto& [source, holder] : holders_) held += holder.held;
  for (auto& [source, holder] : holders_) {
    const double own = std::exchange(holder.held, 0);
    const double part =
        spare > 0 && held > 0 ? kEvenPart / count + (1 - kEvenPart) * own / held : 1 / count;
    holder.allowed = std::max(std::exchange(holder.bytes, 0) / round_ns + spare * part,
                              kLeastPart * link_bytes_per_ns / count);
  }
  binding_until_ = holders_.empty() || now >= has_several_until_ ? 0 : now + kAllowanceLifeNs;
}

double Allowances::of(ServerId source, Nanos now) const {
  if (now >= binding_until_) return 0;
  const auto holder = holders_.find(source);
  return holder == holders_.end() ? 0 : holder->second.allowed;
}

double Allowances::price(Nanos now) const {
  if (now < binding_until_) return kBoundPrice;
  return now >= has_several_until_ && streak_bytes_ >= kAloneBytes ? kAlonePrice : 1;
}

}  // namespace ff
