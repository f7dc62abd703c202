// The C ABI's calls on names: listing, renaming and unlinking.
#include <cstring>
#include <random>

#include "client/c_api_rows.h"
#include "client/c_api_sync.h"
#include "client/c_api_versions.h"
#include "client/state_names.h"

namespace {

ff::ListPage list_page(ff_job* job, const ff::ListQuery& query, ff::Nanos deadline) {
  ff::check_length(query.prefix, "prefix");
  ff::check_length(query.after, "name to list after");
  return job->client.link().call({.verb = ff::JobVerb::kList, .query = query}, deadline).listed;
}

}  // namespace

ff_status ff_list(ff_job* job, ff_region_entry** entries, size_t* count) {
  return ff::guarded([&] {
    ff::require(job, entries, count);
    const ff::Nanos deadline = job->client.link().call_deadline();
    std::vector<ff_region_entry> all;
    ff::ListPage page;
    do {
      page = list_page(job, {.after = all.empty() ? "" : all.back().name}, deadline);
      for (const ff::ListedName& region : page.names) {
        ff_region_entry& entry = all.emplace_back(ff_region_entry{
            .size_bytes = region.size_bytes, .kind = static_cast<ff_region_kind>(region.kind)});
        if (region.name.copy(entry.name, sizeof entry.name - 1) < region.name.size())
          ff::fail(FF_LIMIT, "'{}' is too long for ff_list: use ff_list_page", region.name);
      }
    } while (page.has_more);
    *entries = new ff_region_entry[all.size()];
    *count = all.size();
    std::ranges::copy(all, *entries);
  });
}

void ff_free_list(ff_region_entry* entries) { delete[] entries; }

namespace {

struct OwnedPage : ff_page {
  std::vector<ff::ListedName> names;
  std::vector<ff_entry> views;
};

}  // namespace

ff_status ff_list_page(ff_job* job, const char* prefix, const char* after, int by_folder,
                       ff_page** page) {
  return ff::guarded([&] {
    ff::require(job, prefix, page);
    ff::ListPage listed = list_page(job, {prefix, after != nullptr ? after : "", by_folder != 0},
                                    job->client.call_deadline());
    auto own = std::make_unique<OwnedPage>();
    own->names = std::move(listed.names);
    for (const auto& [name, size_bytes, kind, id, may_have_states] : own->names) {
      own->views.push_back(
          {name.c_str(), id, size_bytes, static_cast<ff_region_kind>(kind), id == 0 ? 1 : 0});
    }
    static_cast<ff_page&>(*own) = {own->views.data(), own->views.size(), listed.has_more ? 1 : 0};
    *page = own.release();
  });
}

void ff_free_page(ff_page* page) { delete static_cast<OwnedPage*>(page); }

bool ff::may_have_states(const ff_page& page, std::size_t place) {
  return static_cast<const OwnedPage&>(page).names.at(place).may_have_states;
}

ff_status ff::begin_change(ff_job* job, ChangeId* change) {
  return guarded([&] {
    std::random_device random;
    const JobCall call{.verb = JobVerb::kCountReceipts};
    *change = {std::uniform_int_distribution<std::uint64_t>(1)(random),
               job->client.link().call(call, job->client.call_deadline()).receipts};
  });
}

ff_status ff_rename(ff_job* job, const char* from, const char* to, int replace) {
  return ff::rename_region(job, from, to, replace != 0, {});
}

ff_status ff::rename_region(ff_job* job, const char* from, const char* to, bool replaces,
                            const ChangeId& change) {
  return ff::guarded([&] {
    ff::require(job, from, to);
    ff::check_length(to, "region's name");
    if (ff::is_state_name(from)) {
      ff::fail(FF_INVALID, "'{}' is an optimizer's state, which its table finds by that name",
               from);
    }
    const ff::JobCall call{.verb = ff::JobVerb::kRename,
                           .name = from,
                           .replace = replaces,
                           .new_name = to,
                           .change = change.id,
                           .since = change.since};
    while (true) {  // Another region may have got the old name meanwhile.
      try {
        job->client.link().call(call, job->client.call_deadline());
        return;
      } catch (const ff::Error& error) {
        if (error.status() != FF_PENDING) throw;
      }
      const std::unique_ptr<ff_region, void (*)(ff_region*)> moved(
          ff::add_region(job, {.verb = ff::JobVerb::kOpen, .name = from}), ff_close);
      ff::sync_successors(std::array{moved.get()});
    }
  });
}

ff_status ff_rename_folder(ff_job* job, const char* from, const char* to, int replace) {
  return ff::rename_folder(job, from, to, replace != 0, {});
}

ff_status ff::rename_folder(ff_job* job, const char* from, const char* to, bool replaces,
                            const ChangeId& change) {
  return guarded([&] {
    require(job, from, to);
    const auto as_listed = [](const char* name) {
      check_length(name, "folder's name");
      const std::string folder = name + (*name == '/' ? 1 : 0);
      return folder.empty() || folder.ends_with('/') ? folder : folder + '/';
    };
    const JobCall call{.verb = JobVerb::kRenameFolder,
                       .name = as_listed(from),
                       .replace = replaces,
                       .new_name = as_listed(to),
                       .change = change.id,
                       .since = change.since};
    if (call.name == kStateFolder)
      fail(FF_INVALID, "a table finds its optimizer's state by its name in '{}'", kStateFolder);
    job->client.link().call(call, job->client.call_deadline());
  });
}

ff_status ff::set_time(const ff_region& region, std::int64_t modified_at) {
  return guarded([&] {
    const JobCall call{.verb = JobVerb::kSetTime,
                       .handle = region.handle->number,
                       .size_bytes = static_cast<std::uint64_t>(modified_at)};
    region.job->client.link().call(call, region.job->client.call_deadline());
  });
}

ff_status ff_unlink(ff_job* job, const char* name) {
  return ff::guarded([&] {
    ff::require(job, name);
    job->client.link().call({.verb = ff::JobVerb::kDelete, .name = name, .unlinks = true},
                            job->client.call_deadline());
  });
}
