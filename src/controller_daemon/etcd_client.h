// Speaks to etcd's JSON gateway.
#pragma once

#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "config/config.h"

namespace httplib {
class ClientImpl;
}

namespace ff {

// Not thread-safe. A call that fails throws FF_UNAVAILABLE, may still take effect, and makes the
// next one go to another member.
class EtcdClient {
 public:
  // A condition: the key has this value, or with none, does not exist.
  struct Expectation {
    std::string key;
    std::optional<std::string> value;
  };
  struct Range {
    std::string first;
    std::string end;        // Empty: only the first.
    std::size_t limit = 0;  // 0: none.
  };
  using Values = std::map<std::string, std::string>;

  explicit EtcdClient(const ClusterConfig& config);
  ~EtcdClient();
  EtcdClient(const EtcdClient&) = delete;
  EtcdClient& operator=(const EtcdClient&) = delete;

  // Keys are all under the cluster's prefix, which callers don't see. Reads are linearizable.

  // Nothing if there is an expectation, and it holds. Otherwise the ranges' keys, at one moment.
  std::optional<Values> read_unless(const std::optional<Expectation>& expected,
                                    const std::vector<Range>& ranges);
  Values read(const std::vector<Range>& ranges) { return read_unless({}, ranges).value(); }
  // The oldest revision that etcd still has, and the key's value then.
  std::pair<std::int64_t, std::optional<std::string>> read_oldest(const std::string& key);
  // If the expectation holds: sets the keys, and erases those with no value, and the range.
  bool commit_if(const Expectation& expected,
                 const std::map<std::string, std::optional<std::string>>& edit,
                 const std::optional<Range>& erased = {});
  // Why etcd would refuse a commit for lack of room, or empty. It changes nothing, and never
  // throws.
  std::string check_room();
  // Keys outside the prefix: all of them, and those that are no other cluster's either.
  struct Neighbours {
    std::int64_t keys = 0;
    std::int64_t foreign_keys = 0;
  };
  Neighbours count_neighbours();
  // Drops the values that were overwritten before this revision, under every prefix.
  void compact(std::int64_t revision);

  nlohmann::json call(const std::string& path, const nlohmann::json& request);

  [[nodiscard]] std::size_t members() const { return clients_.size(); }
  // Of all of etcd, at its last answer. Each write raises it by one, whoever makes it.
  [[nodiscard]] std::int64_t revision() const { return revision_; }

 private:
  [[nodiscard]] nlohmann::json comparison(const Expectation& expected) const;
  [[nodiscard]] nlohmann::json keys_in(const Range& range) const;

  std::string prefix_;
  std::vector<std::string> endpoints_;
  std::vector<std::unique_ptr<httplib::ClientImpl>> clients_;
  std::size_t current_ = 0;
  Nanos timeout_ns_;
  Nanos failures_ = 0;  // In a row.
  // How long the last answer took, of those that changed nothing and of those that did.
  Nanos last_read_ns_ = 0;
  Nanos last_write_ns_ = 0;
  std::int64_t revision_ = 0;
};

}  // namespace ff
