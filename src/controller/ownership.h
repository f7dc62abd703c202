// Decides which controllers may use a cluster's records.
//
// A copy of a cluster can have the secret and every file of the original, and can be given its
// etcd. Only its addresses must differ. So the records list their controllers' addresses, and
// nothing but a listed controller or an operator changes that list.
#pragma once

#include "protocol/cluster_map.h"

namespace ff {

// A controller that has read some records.
struct Claimant {
  std::string address;
  std::vector<std::string> servers;  // Their addresses in its cluster file.
  bool has_secret = false;           // The one that the records were last written with.
  bool has_followed = false;         // It has used these records before, in the same folder.
};

// How the records differ from the claimant's own, for an operator. Empty if they are its own.
// `listed` is empty in records from before format 4, and only then is `map` needed.
std::string why_not_owner(const Claimant& claimant, const std::vector<std::string>& listed,
                          const ClusterMap* map);

// The list with the controllers of a listed one's cluster file added.
std::vector<std::string> with_controllers(std::vector<std::string> listed,
                                          const std::vector<std::string>& own);

}  // namespace ff
