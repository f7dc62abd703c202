// A test's own calls to etcd and the controllers, whose outcomes must not depend on how long etcd's
// disk takes. The daemons keep their timeouts.
#pragma once

#include <absl/strings/match.h>

#include <nlohmann/json.hpp>

#include "admin/wait_until.h"
#include "cluster/local_cluster.h"
#include "cluster/operator_client.h"

namespace ff {

inline constexpr Nanos kLongestSilence = 60 * kSecond;

// For a client that should wait for as long as etcd itself does.
inline ClusterConfig patient(ClusterConfig config) {
  config.timing = config.timing.slowed(20);
  return config;
}

// Whether it says only that someone was late, and so is neither a result nor a refusal.
inline bool is_no_answer(const Error& error) {
  const auto says = [&](const char* words) { return absl::StrContains(error.what(), words); };
  return error.status() == FF_UNAVAILABLE &&
         (says("does not answer") || says("expired while it waited") ||
          says("etcdserver: leader changed") || says("etcdserver: request timed out"));
}

// The result or the refusal of a call that is safe to repeat.
inline Json answer_to(const std::function<Json()>& call) {
  Json reply;
  const bool is_answered = wait_until(kLongestSilence, [&] {
    try {
      reply = call();
      return true;
    } catch (const Error& error) {
      if (!is_no_answer(error)) throw;
      return false;
    }
  });
  return is_answered ? reply : call();
}

// Any other than this has no figures.
inline Json status_of(const LocalCluster& cluster) {
  Json status;
  if (!wait_until(kLongestSilence,
                  [&] { return OperatorClient::has_answer(status = cluster.status()); }))
    fail(FF_TIMEOUT, "no controller gives a status");
  return status;
}

}  // namespace ff
