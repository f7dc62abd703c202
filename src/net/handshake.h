// How the two ends of a connection prove that they know the cluster's secret:
//
//     acceptor -> Greeting      dialler -> Hello      acceptor -> Proof
//
// The proofs cover who calls, at which address, and how long its owner has listened there. So
// whoever binds a stopped daemon's port can't pass them on, to another daemon or to its successor.
// A server is called by its incarnation too, so it hears nobody whose map does not name it.
// Nor does it hear a daemon with none of its controllers, such as one of a copy of the cluster.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string_view>

#include "protocol/machine.h"

namespace ff::net {

using Nonce = std::array<std::uint8_t, 16>;
using Proof = std::array<std::uint8_t, 32>;

struct Greeting {
  std::array<char, 6> magic{};
  std::uint16_t version = 0;
  std::uint32_t listened_us = 0;  // No more than the truth.
  std::array<std::uint8_t, 12> nonce{};
};

struct Hello {
  Nonce link{};  // The same on both connections of a link, which pairs them.
  Lane lane = Lane::kDemand;
  std::uint8_t read_link = 0;     // For a read link: one more than its urgency.
  std::array<char, 14> caller{};  // Such as "agent 7", padded with zeros.
  Proof callee{};                 // A hash of the address that was dialled.
  std::uint64_t incarnation = 0;  // The server's that is wanted. 0: whoever has the address.
  std::array<std::uint64_t, 8> controllers{};  // Hashes of the first ones' addresses, then zeros.
  Proof proof{};

  [[nodiscard]] std::optional<Urgency> urgency() const {
    return read_link == 0 ? std::nullopt : std::optional(static_cast<Urgency>(read_link - 1));
  }
};

Nonce random_nonce();
Greeting make_greeting(Nanos listened_ns);
// With no proof yet.
Hello make_hello(const Nonce& link, Lane lane, std::string_view caller, std::string_view address,
                 std::uint64_t incarnation = 0, std::span<const std::string> controllers = {});
std::string caller_of(const Hello& hello);

// Each of these throws if what it is given is not genuine.
// Empty if the acceptor may not have been listening when the dial began: dial again.
std::optional<Hello> answer_greeting(std::string_view secret, const Greeting& greeting, Hello hello,
                                     Nanos since_dial_ns);
// `address` is where others call this daemon, and `incarnation` its own if it is a server.
Proof answer_hello(std::string_view secret, std::string_view address, const Greeting& greeting,
                   const Hello& hello, std::uint64_t incarnation = 0,
                   std::span<const std::string> controllers = {});
void check_proof(std::string_view secret, const Greeting& greeting, const Hello& hello,
                 const Proof& proof);

}  // namespace ff::net
