#include "controller/hearsay.h"

namespace ff {

Hearsay::Hearsay(Network& network, const ControllerOptions& options)
    : network_(network), timing_(options.timing) {
  for (std::size_t rank = 0; rank < options.controllers.size(); ++rank) {
    if (rank != options.rank) others_[options.controllers[rank]] = kNoLink;
  }
}

bool Hearsay::on_closed(LinkId link) {
  reports_.erase(link);
  for (auto& [address, own_link] : others_) {
    if (own_link == link) own_link = kNoLink;
  }
  if (own_.erase(link) == 0 || others_.empty()) return false;
  next_report_ = 0;
  return true;
}

void Hearsay::tell_others(std::uint64_t cluster_id, Nanos now) {
  if (now < next_report_) return;
  next_report_ = now + timing_.heartbeat_ns / 2;
  Hearing hearing{cluster_id};
  for (const auto& [link, heard] : own_) {
    if (is_fresh(heard.at, now)) hearing.incarnations.push_back(heard.value);
  }
  for (auto& [address, link] : others_) {
    if (link == kNoLink) link = network_.connect(address);
    network_.send(link, Lane::kDemand, hearing);
  }
}

bool Hearsay::is_heard_elsewhere(std::uint64_t incarnation, Nanos now) const {
  return std::ranges::any_of(reports_, [&](const auto& each) {
    return is_fresh(each.second.at, now) && std::ranges::count(each.second.value, incarnation) != 0;
  });
}

}  // namespace ff
