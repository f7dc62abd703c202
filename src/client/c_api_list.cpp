// The C ABI's list of a tenant's regions.
#include "client/c_api.h"

ff_status ff_list(ff_job* job, ff_region_entry** entries, size_t* count) {
  return ff::guarded([&] {
    ff::require(job, entries, count);
    const ff::Nanos deadline = job->client.link().call_deadline();
    std::vector<ff_region_entry> all;
    for (ff::JobCall call{.verb = ff::JobVerb::kList};;) {
      const ff::JobReply reply = job->client.link().call(call, deadline);
      if (reply.listed.empty()) break;
      for (const ff::ListedRegion& region : reply.listed) {
        ff_region_entry& entry = all.emplace_back(ff_region_entry{
            .size_bytes = region.size_bytes, .kind = static_cast<ff_region_kind>(region.kind)});
        region.name.copy(entry.name, sizeof entry.name - 1);
      }
      call.name = reply.listed.back().name;
    }
    *entries = new ff_region_entry[all.size()];
    *count = all.size();
    std::ranges::copy(all, *entries);
  });
}

void ff_free_list(ff_region_entry* entries) { delete[] entries; }
