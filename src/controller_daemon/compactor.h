// Keeps etcd small, if no other program uses it.
//
// etcd keeps every old value until it is told not to, and can only drop them for all keys at once.
// No controller reads them, but another program may.
#pragma once

#include "controller_daemon/etcd_client.h"

namespace ff {

class Compactor {
 public:
  explicit Compactor(EtcdClient& etcd) : etcd_(etcd) {}

  // Straight after each of this controller's commits, with its number among the cluster's and
  // the bytes that it wrote. The cluster has so many keys.
  void on_commit(std::uint64_t sequence, std::size_t bytes, std::size_t keys, Nanos now);
  // Withdrawing an announcement raises etcd's revision without a commit, as other programs do.
  void on_withdrawal() { others_writes_.reset(); }

 private:
  bool is_shared(Nanos now);

  EtcdClient& etcd_;
  std::optional<std::int64_t> others_writes_;  // Ever, as of the last commit.
  Nanos recent_until_ = 0;                     // The last of them counts as recent until then.
  std::size_t bytes_since_compaction_ = 0;
  Nanos not_before_ = 0;
  bool knows_history_ = false;  // Whether others wrote before this controller started.
  bool was_shared_ = false;
};

}  // namespace ff
