// Decides whether what etcd holds is this cluster's, whole and current.
//
// A controller that acted on anything else would replace live servers, give out a region id twice,
// or take a missing record for a deletion. The records say whose they are, and the controllers'
// marks and what the servers remember show whether they are current.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "base/file_descriptor.h"
#include "config/config.h"
#include "controller/roll_call.h"
#include "daemon/copy_detector.h"

namespace ff {

// How the complaint about a wiped or rolled-back etcd begins.
inline constexpr std::string_view kEtcdLost = "etcd has lost this cluster's records";

inline constexpr const char* kHeadKey = "head";

// The record that every commit rewrites.
struct Head {
  std::uint64_t history = 0;  // Random, from the first commit.
  std::uint64_t sequence = 0;
  std::uint64_t token = 0;  // Tells apart two histories of the same length.
  // A head that was written by release 0.1 has neither of these.
  std::optional<std::uint64_t> digest;  // Of all the other records.
  std::string seal;                     // Made with the cluster's secret.

  // For each controller, the sequence of its last commit. Empty before format 3.
  std::vector<std::uint64_t> last_commits;
  // The addresses of the controllers that may use the records. Empty before format 4.
  std::vector<std::string> controllers;
  // Keeps a head from coming back, which would let in a commit that is held up.
  std::uint64_t adoptions = 0;

  FF_FIELDS(history, sequence, token, digest, seal, last_commits, controllers, adoptions)
};

// Of all the records. Raise it whenever an earlier release would misread them.
inline constexpr std::uint32_t kRecordsFormat = 8;

std::string seal_of(std::uint64_t history, const std::string& secret);

// In a form that controllers of earlier formats can't read, so that they commit nothing more.
std::string pack_head(const Head& head);
// Takes earlier formats too. Throws on a later one.
Head unpack_head(std::string_view bytes);

// Checks throw FF_UNAVAILABLE with the evidence. The calls up to `strangers` are thread-safe, and
// the rest are for one thread at a time.
class RollbackCheck {
 public:
  // The last head that a controller saw. A file keeps it across restarts.
  using Mark = SeenCommit;
  // The most that a server has seen of one cluster.
  struct Extent {
    Epoch epoch = 0;
    RegionId region = 0;
    Epoch joined = 0;
    Mark mark;
    Nanos heard_at = 0;
    ServedMap first;  // That it had when it was first heard.
  };
  using Speaker = std::pair<ServerId, std::uint64_t>;  // With its incarnation.
  using Marks = std::map<std::size_t, Mark>;           // By controller.
  struct Testimony {
    std::map<std::uint64_t, std::map<Speaker, Extent>> clusters;  // By cluster id.
    std::map<ServerId, MapName> crashes;                          // As in Heartbeat.
    std::optional<Marks> marks;  // Empty until the other controllers have been asked.
  };

  // `config` must outlive it.
  RollbackCheck(const ClusterConfig& config, std::size_t controller);

  void heard(const Heartbeat& heartbeat);
  // From those of the other controllers that answered.
  void heard(const Marks& marks);
  // What to do about servers of another release, or empty if none runs. Until that has been said,
  // and while some do, nobody is advised to forget a server.
  void note_other_releases(std::string advice);
  [[nodiscard]] Mark mark() const;
  // Take it before etcd is asked, so that all it speaks of was committed before.
  [[nodiscard]] Testimony testimony() const;

  // Which servers must answer before the first commit, for an operator. Empty if none must.
  [[nodiscard]] std::string why_waiting(const ClusterMap& map) const;

  // Servers heard since this time that have another cluster's data, and so are ignored.
  [[nodiscard]] std::vector<ServerId> strangers(const ClusterMap& map, Nanos since) const;

  // Before a state is adopted. `map` gives its map, and `digest` is that of its records.
  void check_head(const Head& head, const std::function<MapPtr()>& map, std::uint64_t digest) const;
  // After it is adopted, and before it is used.
  void check_testimony(const Testimony& testimony, const MapPtr& map, RegionId next_region) const;
  // Before any answer or commit, since an old backup looks sound until a server speaks. False if
  // etcd must be read again first, because the last testimony may be older than the server's word.
  [[nodiscard]] bool check_vouched_for(const MapPtr& map);
  // Now and then, so that a `chown -R` beside this process doesn't pass for a restore at the next.
  void renew_copy_detector() const;

  // Whether the first commit after a full stop has yet to be made. Servers are admitted only later.
  [[nodiscard]] bool must_note_full_stop(const MapPtr& map);
  void noted_full_stop() { has_noted_full_stop_ = true; }

  // Whether the records have yet to list a controller of this one's cluster file.
  [[nodiscard]] bool must_list_controllers() const { return !has_listed_controllers_; }

  [[nodiscard]] Head next_head(std::uint64_t digest);
  void adopt(const Head& head);

 private:
  struct Witness {
    std::uint64_t cluster_id = 0;
    Nanos heard_at = 0;
  };

  void check_owner(const Head& head, const MapPtr& map) const;
  void set_mark(const Mark& mark, bool syncs);

  const ClusterConfig& config_;
  const std::size_t controller_;
  const CopyDetector copy_detector_;
  const std::uint64_t copy_detector_token_;
  FileDescriptor mark_file_;
  Head head_;
  bool has_adopted_ = false;
  bool has_listed_controllers_ = false;
  bool has_noted_full_stop_ = false;
  std::atomic<bool> is_vouched_for_ = false;

  mutable std::mutex mutex_;
  Mark mark_;
  Testimony testimony_;
  RollCall roll_call_;
  std::optional<std::string> other_releases_;
  std::map<ServerId, Witness> witnesses_;
};

}  // namespace ff
