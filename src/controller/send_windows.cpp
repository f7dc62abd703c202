#include "controller/send_windows.h"

#include "protocol/codec.h"

namespace ff {

bool SendWindows::admit(LinkId link) {
  Peer& peer = peers_[link];
  if (peer.bytes < kPeerBytes && !is_full()) return true;
  peer.is_waiting = true;
  line_up(link, peer);
  return false;
}

void SendWindows::line_up(LinkId link, Peer& peer) {
  if (peer.is_waiting && peer.bytes < kPeerBytes && !std::exchange(peer.is_queued, true))
    line_.push_back(link);
}

LinkId SendWindows::next_in_line() {
  while (!line_.empty() && !is_full()) {
    const auto peer = peers_.find(line_.front());
    line_.pop_front();
    if (peer == peers_.end()) continue;
    peer->second.is_waiting = peer->second.is_queued = false;
    return peer->first;
  }
  return kNoLink;
}

std::size_t SendWindows::send(LinkId link, const Message& message) {
  constexpr std::uint64_t kQuestionsPerWindow = 16;
  network_.send(link, Lane::kDemand, message);
  const std::size_t bytes = wire_bytes(message);
  Peer& peer = peers_[link];
  peer.bytes += bytes;
  sent_ += bytes;
  if (peer.bytes >= kPeerBytes / 2 || sent_ - asked_ >= kAllBytes / kQuestionsPerWindow)
    ask(link, peer);
  return bytes;
}

void SendWindows::ask(LinkId link, Peer& peer) {
  if (peer.question) return;
  peer.question = {peer.bytes, asked_ = sent_};
  network_.send(link, Lane::kDemand, Ping{});
}

// The last questions may all have gone to the dead.
void SendWindows::on_heartbeat(LinkId link) {
  if (sent_ - gone_ >= kAllBytes / 2) ask(link, peers_[link]);
}

void SendWindows::on_answer(LinkId link) {
  Peer& peer = peers_[link];
  const std::optional<Question> question = std::exchange(peer.question, std::nullopt);
  if (!question) return;
  peer.bytes -= question->own_bytes;
  gone_ = std::max(gone_, question->all_bytes);
  if (peer.bytes >= kPeerBytes / 2) ask(link, peer);
  line_up(link, peer);
}

}  // namespace ff
