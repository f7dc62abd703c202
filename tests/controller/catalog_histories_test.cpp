// Random histories of changes to names, with repeats, killed controllers and a reader whose agent
// vanishes or loses its folder. They are played on the catalog, beside a plain table of names.
#include <gtest/gtest.h>

#include "base/pack.h"
#include "base/random.h"
#include "controller/catalog_keys.h"
#include "controller/maps.h"

namespace ff {
namespace {

class CatalogHistory {
 public:
  CatalogHistory(std::uint64_t seed, bool has_folders) : random_(seed), has_folders_(has_folders) {
    catalog_.add_tenant({.name = "t", .credential_hash = "t", .quota_bytes = kQuotaBytes}, edit_);
    commit();
    start_agent(/*lacks_holds=*/false);
  }

  void step() {
    const std::uint64_t choice = random_.below(40);
    if (has_folders_ && random_.below(6) == 0) return rename_folder();
    if (has_folders_ && random_.below(8) == 0) return retire_moves();
    if (choice == 0) return open_many_versions(any_name());
    if (choice == 1) return start_agent(/*lacks_holds=*/random_.below(4) == 0);
    if (choice == 2) return visit_another_machine();
    if (choice < 5) return vanish();
    if (choice < 9) return free_doubted_versions();
    if (choice < 17) return open(any_name());
    if (choice < 25) return publish({any_name(), any_name(), any_name()});
    if (choice < 35) return begin_change();
    if (!changes_.empty()) send(changes_[random_.below(changes_.size())]);
  }

  void check() const {
    std::map<std::string, RegionId> listed;
    for (const ListedName& entry : catalog_.list(kTenant, {}, kBlockBytes).names)
      listed[entry.name] = catalog_.open(kTenant, entry.name).id;
    EXPECT_EQ(listed, names_);
    for (const RegionId id : open_) EXPECT_TRUE(catalog_.regions().contains(id)) << "it is open";
  }

 private:
  static constexpr TenantId kTenant = 1;
  static constexpr JobRef kJob{0, 1, 1};
  static constexpr std::uint64_t kQuotaBytes = std::uint64_t{512} * kBlockBytes;

  // A renaming, or with no new name an unlink.
  struct Change {
    ChangeId id;
    Renaming renaming;
    bool has_taken_effect = false;
  };

  std::string& any_folder() { return folders_.at(random_.below(folders_.size())); }
  std::string any_name() {
    const std::string name = std::to_string(random_.below(4));
    return has_folders_ ? any_folder() + name : name;
  }

  void store() {
    EXPECT_LE(edit_.size(), Catalog::kMaxEdit);
    for (const auto& [key, value] : std::exchange(edit_, {}))
      catalog_.apply(key, stored_[key] = value);
    if (!(catalog_.has_intent() || catalog_.has_moves()) || random_.below(8) != 0) return;
    catalog_ = {};  // The controller is killed.
    for (const auto& [key, value] : stored_) catalog_.apply(key, value);
  }
  void commit() {
    while (!edit_.empty()) {
      store();
      catalog_.has_intent() ? catalog_.pursue_intent(edit_)
                            : catalog_.sweep_orphans(edit_, leases_);
    }
  }

  RegionId create(const NewRegion& spec, Edit& edit) {
    return catalog_.create({{}, spec, kTenant, kJob, random_()}, map_, edit).id;
  }
  void publish(const std::set<std::string>& names) {
    if (catalog_.used_bytes(kTenant) + names.size() * kBlockBytes > kQuotaBytes) return;
    Intent intent{.job = kJob, .map_epoch = map_.epoch};
    for (const std::string& name : names) {
      intent.regions.push_back(names_[name] = create({name, 1, RegionKind::kSealed, true}, edit_));
      commit();
    }
    catalog_.publish_all(intent, edit_);
    commit();
  }

  void begin_change() {
    const std::string from = any_name();
    if (!names_.contains(from)) return;
    const std::string to = random_.below(4) == 0 ? "" : any_name();
    changes_.push_back({{random_(), catalog_.receipts().count()},
                        {catalog_.resolve_own(kTenant, from), to, true, random_()}});
    send(changes_.back());
  }
  void send(Change& change) {
    if (catalog_.receipts().result_of(change.id)) return;
    const auto& [from, to, replace, request] = change.renaming;
    const RegionRecord* source = catalog_.named(kTenant, from.name);
    if (source == nullptr || source->lineage != from.first || from.name == to) return;
    to.empty() ? catalog_.unlink(from, edit_) : catalog_.rename(change.renaming, edit_);
    EXPECT_FALSE(std::exchange(change.has_taken_effect, true)) << "it took effect twice";
    edit_.insert(catalog_.receipts().add(change.id, true));
    commit();
    if (!to.empty()) names_[to] = names_[from.name];
    names_.erase(from.name);
  }

  [[nodiscard]] std::map<std::string, RegionId> within(const std::string& folder) const {
    return {names_.lower_bound(folder), names_.lower_bound(folder + '~')};
  }
  void rename_folder() {
    std::string& from = any_folder();
    const std::string to = std::string(1, static_cast<char>('a' + random_.below(6))) + '/';
    FolderMove move{.owner = kTenant, .from = from, .to = to, .request = random_()};
    const auto moved = within(from);
    if (moved.empty() || !within(to).empty()) {
      EXPECT_THROW(catalog_.rename_folder(move, edit_), Error);
      return;
    }
    if (random_.below(4) == 0) {  // As a controller of format 5 has left it.
      move.last = moved.rbegin()->first;
      edit_[std::string(kIntentKey)] = pack(Intent{.folder = move});
    } else {
      EXPECT_FALSE(catalog_.rename_folder(move, edit_));
    }
    commit();
    for (const auto& [name, id] : moved) {
      names_.erase(name);
      names_[move.destination_of(name)] = id;
    }
    if (random_.below(2) == 0) from = to;  // Otherwise it gets new regions.
  }
  void retire_moves() {
    catalog_.retire_moves(edit_);
    commit();
  }

  void register_agent(const FolderHistory& folder) {
    catalog_.register_agent({0, catalog_.incarnation(0) + 1, random_(), {}, folder}, map_, edit_);
    commit();
  }
  void start_agent(bool lacks_holds) {
    register_agent({.last_start = catalog_.incarnation(0),
                    .lacks_holds = lacks_holds,
                    .boot = "same",
                    .machine = 1});
    if (lacks_holds) known_.clear();
    has_agent_ = true;
    store_holds();
  }
  // The node's id is started there, which then reboots. The reader stays.
  void visit_another_machine() {
    for (int boots = 0; boots < 2; ++boots)
      register_agent({.own_token = random_(), .boot = std::to_string(random_()), .machine = 2});
    known_.clear();
    store_holds();
    has_agent_ = false;
  }
  void store_holds() {
    catalog_.hold({0, catalog_.incarnation(0), ++records_, {known_.begin(), known_.end()}}, edit_);
    commit();
  }
  void vanish() {
    has_agent_ = false;
    catalog_.doubt_holds(0, catalog_.incarnation(0), known_, edit_);
    commit();
  }
  void open(const std::string& name) {
    if (!has_agent_ || !names_.contains(name)) return;
    open_.insert(names_[name]);
    known_.insert(names_[name]);
    store_holds();
  }
  void open_many_versions(const std::string& name) {
    for (std::size_t count = 0; count < Catalog::kMaxEdit; ++count) {
      publish({name});
      open(name);
    }
  }

  // On an operator's word, which may be wrong.
  void free_doubted_versions() {
    while (catalog_.remove_doubted({0}, edit_, leases_) != 0) commit();
    EXPECT_EQ(catalog_.advice_on_doubts(kTenant, leases_), "");
    std::erase_if(open_, [&](RegionId id) {
      return !catalog_.regions().contains(id) && !(has_agent_ && known_.contains(id));
    });
  }

  Random random_;
  bool has_folders_;
  std::vector<std::string> folders_{"a/", "b/", "c/"};
  ClusterMap map_ = first_map(7, entries(3), 2);
  LeaseBook leases_;
  Catalog catalog_;
  Edit edit_;
  Edit stored_;
  std::map<std::string, RegionId> names_;
  std::vector<Change> changes_;
  std::set<RegionId> open_;   // By the reader.
  std::set<RegionId> known_;  // To its agent.
  bool has_agent_ = false;
  std::uint64_t records_ = 0;
};

void play_histories(bool has_folders) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    CatalogHistory history(seed, has_folders);
    for (int step = 0; step < 100; ++step) {
      EXPECT_NO_THROW(history.step());
      history.check();
      ASSERT_FALSE(testing::Test::HasFailure()) << "seed " << seed << ", step " << step;
    }
  }
}

TEST(Histories, EachChangeTakesEffectWholeAndOnceAndNoOpenVersionGoesInVain) {
  play_histories(/*has_folders=*/false);
}

TEST(Histories, AFolderIsRenamedWholeWhateverHasBeenStoredOfIt) {
  play_histories(/*has_folders=*/true);
}

}  // namespace
}  // namespace ff
