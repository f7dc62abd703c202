// What an operator can ask of a running cluster. Failures throw. What a call takes away has ended
// on every node when it returns.
#pragma once

#include <optional>
#include <set>

#include "admin/admin_client.h"
#include "controller/catalog.h"

namespace ff {

// The tenant that a local cluster starts with.
inline constexpr const char* kDefaultTenant = "default";

// What is left out stays as it is.
struct TenantSettings {
  std::optional<double> weight;
  std::optional<std::uint64_t> quota_bytes;
  std::optional<std::string> credential;
};

class OperatorClient {
 public:
  // `config` must outlive it.
  explicit OperatorClient(const ClusterConfig& config) : config_(config), controllers_(config) {}

  // The view of the controller that has the fewest problems, with this host's `processes`. If no
  // controller answers, `problems` says so and `degraded_shards` is null.
  [[nodiscard]] Json status() const;
  // Whether a controller gave this status, be it one that has no map.
  static bool has_answer(const Json& status);

  // Returns the credential, which is a new one unless the settings have it.
  std::string add_tenant(const std::string& name, TenantSettings settings) const;
  void set_tenant(const std::string& name, const TenantSettings& settings) const;
  void remove_tenant(const std::string& name, bool delete_regions) const;
  [[nodiscard]] Json tenants() const;

  [[nodiscard]] Json regions() const;
  // The next few of them, by id.
  [[nodiscard]] Json regions_after(RegionId id) const;
  // The owner of "OWNER/NAME", and the name that it gives the region. A name with no slash, or with
  // a leading one, is the default tenant's.
  [[nodiscard]] std::pair<std::string, std::string> locate(const std::string& name) const;
  void remove_region(const std::string& owner, const std::string& name) const;
  void remove_region(RegionId id) const;
  // The replaced versions that stay only because these nodes may have them open. Gives their
  // number.
  std::size_t remove_versions_kept_for(const std::set<NodeId>& nodes) const;
  // False if the grantee had just that right already.
  bool grant(const std::string& owner, const std::string& region, const std::string& grantee,
             Permission permission) const;

  // Starts or cancels the moving of every copy off a server. A restart cancels it too.
  void set_draining(ServerId server, bool draining, bool allows_copies_together = false) const;
  // Empty if these servers, and those of the rack if one is named, may all be stopped now.
  [[nodiscard]] std::string why_not_to_stop(const std::set<ServerId>& servers,
                                            const std::string& rack) const;
  // Returns once all that was sealed before it is on the servers' disks.
  void sync(bool despite_losses = false) const;

 private:
  Json change(const std::string& path, Json request) const;

  const ClusterConfig& config_;
  ControllerClient controllers_;
};

}  // namespace ff
