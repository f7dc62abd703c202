// Bounds what a controller has under way, to each daemon and to all together. Otherwise maps and
// catalog news would fill its link, hold up permits and TCP's acknowledgements of heartbeats, and
// so make servers look dead, which makes more maps.
//
// What has no room is not queued. The daemon waits in line, and is then sent what it lacks by that
// time. A Ping follows the bytes, and its answer shows that they have arrived. It also shows that
// all which was sent to others before it has left this host, so a dead daemon holds up nobody else.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "protocol/machine.h"

namespace ff {

class SendWindows {
 public:
  // A message is sent whole once there is any room, so each of these is passed by one at most.
  // A server's death is about a tenth of the first, so a daemon that keeps up never waits.
  static constexpr std::uint64_t kPeerBytes = 16 << 10;
  // A link of 1 Gb/s carries this in 8 ms, and with round trips of 8 ms it still fills that link.
  static constexpr std::uint64_t kAllBytes = 1 << 20;

  explicit SendWindows(Network& network) : network_(network) {}

  // Whether it may be sent more. If not, next_in_line gives it later.
  [[nodiscard]] bool admit(LinkId link);
  // kNoLink if nobody is both waiting and able to go on. Call it after each answer.
  [[nodiscard]] LinkId next_in_line();
  // Returns the bytes.
  std::size_t send(LinkId link, const Message& message);

  void on_heartbeat(LinkId link);
  void on_answer(LinkId link);
  void on_closed(LinkId link) { peers_.erase(link); }

 private:
  struct Question {
    std::uint64_t own_bytes = 0;
    std::uint64_t all_bytes = 0;
  };
  struct Peer {
    std::uint64_t bytes = 0;           // Not known to have arrived.
    std::optional<Question> question;  // What an answer to its Ping will vouch for.
    bool is_waiting = false;
    bool is_queued = false;
  };

  [[nodiscard]] bool is_full() const { return sent_ - gone_ >= kAllBytes; }
  void ask(LinkId link, Peer& peer);
  void line_up(LinkId link, Peer& peer);

  Network& network_;
  std::map<LinkId, Peer> peers_;
  std::deque<LinkId> line_;  // Those that wait only for room in the common window.
  // Of all the bytes ever sent: how many there are, how many a Ping has followed, and how many are
  // known to have left.
  std::uint64_t sent_ = 0;
  std::uint64_t asked_ = 0;
  std::uint64_t gone_ = 0;
};

}  // namespace ff
