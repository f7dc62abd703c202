#include "cluster/local_etcd.h"

#include <absl/strings/match.h>

#include <nlohmann/json.hpp>

#include "admin/crypto.h"
#include "admin/wait_until.h"
#include "base/error.h"
#include "base/files.h"
#include "controller_daemon/etcd_client.h"

namespace ff {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

// etcd changes its membership only after its members have been connected for 5 s.
constexpr Nanos kReplaceTimeout = 30 * kSecond;
constexpr const char* kStamp = "stamp";

std::string member_name(std::size_t id) { return fmt::format("member-{}", id); }
// etcd wants a port, and makes a socket with this whole name in its working directory.
std::string client_socket(std::size_t id) { return fmt::format("{}:0", id); }
std::string peer_url(std::size_t id) { return fmt::format("unix://peer-{}:0", id); }

fs::path outer_stamp(fs::path data) { return data.replace_extension(kStamp); }

// The stamp in a member's folder must be among those beside it, which shows up an old copy. A
// failure between any two steps leaves that true.
void renew_stamp(const fs::path& data) {
  const std::string stamp = random_token();
  const std::string old = fs::exists(data / kStamp) ? read_first_line(data / kStamp) : "";
  write_private_file(outer_stamp(data), old + " " + stamp);
  write_private_file(data / kStamp, stamp);
  write_private_file(outer_stamp(data), stamp);
}

// A proxy would be asked for etcd's own sockets, and ETCD_ variables are meant for another etcd.
std::vector<char*> own_environment() {
  std::vector<char*> kept;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::string_view name = text.substr(0, text.find('='));
    const bool is_foreign = name.starts_with("ETCD_") && name != "ETCD_UNSUPPORTED_ARCH" &&
                            name != "ETCD_QUOTA_BACKEND_BYTES";
    if (!is_foreign && !absl::EndsWithIgnoreCase(std::string(name), "_proxy"))
      kept.push_back(*entry);
  }
  kept.push_back(nullptr);
  return kept;
}

// Empty if there is no such member.
std::string member_id(EtcdClient& etcd, std::size_t id) {
  const Json reply = etcd.call("cluster/member/list", Json::object());
  for (const Json& member : reply.at("members")) {
    if (member.at("peerURLs").at(0) == peer_url(id)) return member.at("ID");
  }
  return "";
}

// etcd refuses until the member has caught up.
void promote(EtcdClient& etcd, std::size_t id) {
  etcd.call("cluster/member/promote", {{"ID", member_id(etcd, id)}});
}

void keep_trying(std::size_t id, const std::function<void()>& step) {
  std::string complaint;
  const bool done = wait_until(kReplaceTimeout, [&] {
    try {
      step();
      return true;
    } catch (const Error& error) {
      complaint = error.what();
      return false;
    }
  });
  if (!done)
    fail(FF_UNAVAILABLE, "etcd {} has lost its data, and can't be replaced: {}", id, complaint);
}

}  // namespace

std::string LocalEtcd::endpoint(const fs::path& directory, std::size_t id) {
  return std::string(kUnixScheme) + (directory / "etcd" / client_socket(id)).string();
}

bool LocalEtcd::has_data(std::size_t id) const {
  const fs::path data = folder() / member_name(id);
  if (!fs::exists(data / "member" / "wal") || !fs::exists(data / kStamp) ||
      !fs::exists(outer_stamp(data))) {
    return false;
  }
  const std::string stamp = read_first_line(data / kStamp);
  return !stamp.empty() && read_first_line(outer_stamp(data)).find(stamp) != std::string::npos;
}

std::size_t LocalEtcd::members_with_data() const {
  std::size_t count = 0;
  for (std::size_t id = 0; id < config_.etcd.size(); ++id) count += has_data(id) ? 1 : 0;
  return count;
}

void LocalEtcd::start_all() {
  const bool all_new = members_with_data() == 0;
  std::vector<std::size_t> wiped;
  for (std::size_t id = 0; id < config_.etcd.size(); ++id) {
    if (Process(config_.directory, Role::kEtcd, id).is_running()) continue;
    if (all_new || has_data(id)) {
      launch(id, "new");
    } else {
      wiped.push_back(id);
    }
  }
  for (const std::size_t id : wiped) replace(id);
}

void LocalEtcd::start(std::size_t id) {
  Process(config_.directory, Role::kEtcd, id).require_stopped();
  if (has_data(id) || config_.etcd.size() == 1) {
    launch(id, "new");
  } else {
    replace(id);
  }
}

void LocalEtcd::erase(std::size_t id) const { fs::remove_all(folder() / member_name(id)); }

bool LocalEtcd::answers(std::size_t id) const {
  try {
    EtcdClient({.etcd = {endpoint(config_.directory, id)}}).read({{"head"}});
    return true;
  } catch (const Error&) {
    return false;
  }
}

bool LocalEtcd::is_ready(std::size_t id) const {
  if (answers(id)) return true;
  for (std::size_t other = 0; other < config_.etcd.size(); ++other) {
    if (other == id) continue;
    try {
      EtcdClient etcd({.etcd = {endpoint(config_.directory, other)}});
      promote(etcd, id);
      return answers(id);
    } catch (const Error&) {
      continue;  // It has its vote, has yet to catch up, or the other is down.
    }
  }
  return false;
}

void LocalEtcd::launch(std::size_t id, const std::string& state) {
  fs::create_directory(folder());
  fs::permissions(folder(), fs::perms::owner_all);
  const Process process(config_.directory, Role::kEtcd, id);
  fs::remove(folder() / client_socket(id));
  const fs::path data = folder() / member_name(id);
  fs::create_directory(data);
  fs::permissions(data, fs::perms::owner_all);
  renew_stamp(data);
  std::string members;
  for (std::size_t other = 0; other < config_.etcd.size(); ++other) {
    members += fmt::format("{}{}={}", other == 0 ? "" : ",", member_name(other), peer_url(other));
  }
  // A lone member has nobody to wait for, and starts after one election timeout.
  const bool alone = config_.etcd.size() == 1;
  launcher_.launch(
      process,
      {"etcd", "--name=" + member_name(id), "--data-dir=" + member_name(id),
       "--listen-client-urls=unix://" + client_socket(id),
       "--advertise-client-urls=unix://" + client_socket(id), "--listen-peer-urls=" + peer_url(id),
       "--initial-advertise-peer-urls=" + peer_url(id), "--initial-cluster=" + members,
       "--initial-cluster-state=" + state, "--pre-vote", "--heartbeat-interval=50",
       alone ? "--election-timeout=250" : "--election-timeout=500",
       "--auto-compaction-mode=revision", "--auto-compaction-retention=1000",
       "--snapshot-count=1000",  // It keeps 5,000 more commits in memory, whatever is compacted.
       "--logger=zap", "--log-level=warn"},
      folder(), own_environment().data());
}

// Under its old identity the member could vote twice, or for a leader that lacks a commit.
void LocalEtcd::replace(std::size_t id) {
  if (2 * members_with_data() <= config_.etcd.size()) {
    fail(FF_DATA_LOST, "most etcd members have lost their data: restore {} from a backup",
         folder().string());
  }
  EtcdClient etcd(config_);
  keep_trying(id, [&] {
    const std::string old = member_id(etcd, id);
    if (!old.empty()) etcd.call("cluster/member/remove", {{"ID", old}});
    etcd.call("cluster/member/add", {{"peerURLs", {peer_url(id)}}, {"isLearner", true}});
  });
  // Only now is it sure that the others have a quorum, and all that this one held.
  erase(id);
  launch(id, "existing");
  keep_trying(id, [&] {
    if (!answers(id)) promote(etcd, id);
  });
}

}  // namespace ff
