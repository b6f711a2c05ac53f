#include "testing/simulation/clients.h"

#include <spdlog/spdlog.h>

namespace tidecp::simulation {
namespace {

constexpr uint64_t kFirstHour = 499'000;  // Well before the simulated wall clock.
constexpr Duration kHourLength = 8s;
constexpr uint64_t kScanCells = 600;
constexpr uint64_t kAttackPorts = 32;
constexpr int kReaders = 2;

std::optional<Version> jump_to(Version version, const ledger::State& state) {
  const auto jump = state.versions.jumps.find(version);
  if (jump != state.versions.jumps.end()) return jump->second;
  const bool is_next = version == state.versions.least && version == state.next_version();
  return is_next ? std::optional(state.latest_version()) : std::nullopt;
}

bool may_lack_room(Cluster& cluster) {
  return cluster.marks().contains("a disk was filled") ||
         std::ranges::any_of(cluster.members(), [&](NodeId node) {
           return cluster.machine(node).drive().conditions().capacity_bytes <
                  cluster.plan().drive.capacity_bytes;
         });
}

}  // namespace

void Clients::start() {
  for (int i = 0; i < cluster_.plan().producers; ++i) {
    spawn([this, i] { produce(fmt::format("sensor-{}", i)); });
  }
  for (int i = 0; i < cluster_.plan().collectors; ++i) spawn([this] { collect(); });
  for (int i = 0; i < kReaders; ++i) spawn([this] { browse(); });
}

void Clients::flood(int batches) {
  for (int i = 0; i < batches; ++i) send_in_background(new_batch("flood"));
}

bool Clients::finish(Duration limit) {
  finishing_ = true;
  return cluster_.world().run_until([this] { return running_ == 0; }, limit, 100ms);
}

void Clients::spawn(std::function<void()> client) {
  ++running_;
  cluster_.world().spawn([this, client = std::move(client)] {
    client();
    --running_;
  });
}

// Two services whose cells repeat, with a few new hosts and late rows.
tensor::Entries Clients::make_entries() {
  sim::Random& random = cluster_.random();
  const uint64_t now = kFirstHour + cluster_.now().time_since_epoch() / kHourLength;
  tensor::Entries entries(flows::kFlowModes);
  if (random.chance(cluster_.plan().scan_chance)) {
    const Key scanner{0, 100 + random.below(2)};
    for (uint64_t target = 0; target < kScanCells; ++target) {
      entries.append({scanner, {0, target / 24}, {0, target % 24}, {0, now * 3600}}, 1);
    }
  }
  if (cluster_.plan().attack_chance > 0 && random.chance(cluster_.plan().attack_chance)) {
    const Key scanner{0, 200 + random.below(20)};
    const Key victim{0, 1000 + random.below(4)};
    for (uint64_t port = 0; port < kAttackPorts; ++port)
      entries.append({scanner, victim, {0, port}, {0, now * 3600}}, 1);
  }
  for (uint64_t left = 1 + random.below(16); left > 0; --left) {
    const uint64_t service = random.below(2);
    const uint64_t source = random.chance(0.03) ? random.next() : 8 * service + random.below(8);
    const uint64_t hour = now - (random.chance(0.05) ? random.below(4) : 0);
    entries.append(
        {{0, source}, {0, 2 * service + random.below(2)}, {0, service}, {0, hour * 3600}},
        1 + random.below(3));
  }
  return entries;
}

ledger::BatchId Clients::new_batch(const std::string& producer,
                                   std::optional<tensor::Entries> entries) {
  const ledger::BatchId id{producer, next_seq_[producer]++};
  history_.batches[id].contents = {entries ? *std::move(entries) : make_entries()};
  return id;
}

const Put& Clients::put(NodeId node, const ledger::BatchId& id, size_t content) {
  Batch& batch = history_.batches.at(id);
  while (batch.contents.size() <= content) {
    batch.contents.push_back(batch.contents.back());
    batch.contents.back().append(make_entries());
  }
  Put& put = batch.puts.emplace_back(Put{content, cluster_.now()});
  const auto error = cluster_.ask(node, [&](node::Node& asked) {
    put.version = cluster_.put(asked, cluster_.machine(node), id, batch.contents[content]);
    put.jumps_from = jump_to(put.version, asked.ledger().state());
  });
  put.ended = cluster_.now();
  put.error = error ? std::optional(error->code()) : std::nullopt;
  put.next_by_then = cluster_.next_version();
  spdlog::trace("put {}/{} on node {}: {}", id.producer, id.seq, node,
                error ? error->what() : fmt::format("version {}", put.version));
  require(!error || put.error == Code::kBusy || put.error == Code::kConflict ||
              put.error == Code::kUnavailable,
          "a put failed oddly: {}", error ? error->what() : "");
  if (put.error == Code::kBusy) cluster_.mark("a batch was refused");
  if (put.error == Code::kConflict) cluster_.mark("a batch conflicted");
  return put;
}

void Clients::send_in_background(const ledger::BatchId& id, size_t content) {
  spawn([this, id, content] { send(id, content); });
}

// A client may give up on a batch that has only ever been refused, which must then never count.
void Clients::send(const ledger::BatchId& id, size_t content) {
  const auto is_refusal = [](const Put& put) { return put.error == Code::kBusy; };
  for (;;) {
    const auto error = put(cluster_.any_of(cluster_.members()), id, content).error;
    if (!error || error == Code::kConflict) return;
    if (std::ranges::all_of(history_.batches.at(id).puts, is_refusal) &&
        cluster_.random().chance(0.3)) {
      return cluster_.mark("a refused batch was given up");
    }
    cluster_.world().run_for(cluster_.random().around(500ms));
  }
}

void Clients::produce(const std::string& producer) {
  sim::Random& random = cluster_.random();
  while (!finishing_) {
    const ledger::BatchId id = new_batch(producer);
    // Another client sends this id or an older one at the same time, perhaps with other content.
    if (random.chance(0.2)) {
      const ledger::BatchId again{producer, id.seq - random.below(2) * random.below(id.seq + 1)};
      send_in_background(again, random.below(2));
    }
    send(id, 0);
    cluster_.world().run_for(random.between(0s, 2 * cluster_.plan().pause));
  }
}

void Clients::collect_once() {
  const std::string& producer = collectors_.grow(make_entries());
  while (!collectors_.advance(producer)) cluster_.world().run_for(cluster_.random().around(100ms));
}

void Clients::collect() {
  while (!finishing_) {
    collect_once();
    cluster_.world().run_for(cluster_.random().between(0s, 4 * cluster_.plan().pause));
  }
}

void Clients::browse() {
  sim::Random& random = cluster_.random();
  while (!finishing_) {
    Read read;
    const size_t known = history_.reads.size();
    const Version earlier =
        known == 0
            ? 0
            : history_.reads[known - 1 - random.below(std::min<size_t>(known, 40))].info.version;
    if (earlier != 0 && random.chance(0.4)) read.query.version = earlier;
    read.query.allow_stale = random.chance(0.25);
    if (read.query.allow_stale && !read.query.version && random.chance(0.5)) {
      read.query.min_version = earlier;
    }
    if (read.is_latest() && random.chance(0.1)) read.pinned_for = random.between(1s, 20s);
    open(cluster_.any_of(cluster_.members()), read, [&](const serve::View& view) {
      random.chance(0.5) ? read_row(view) : read_factor(view, random.below(flows::kFlowModes));
    });
    cluster_.world().run_for(random.between(0s, 1s));
    if (cluster_.plan().options.history_seconds != 0 && random.chance(0.2)) {
      const Duration delay = random.chance(0.1) ? random.between(0s, 60s) : 0s;
      spawn([this, delay] { read_archive(cluster_.any_of(cluster_.members()), delay); });
    }
  }
}

std::optional<Document> Clients::read(NodeId node, const serve::Query& query) {
  return open(node, {query}, [](const serve::View&) {});
}

std::optional<Document> Clients::pin(NodeId node, Duration duration) {
  return open(node, {.pinned_for = duration}, [](const serve::View&) {});
}

bool Clients::read_factors(NodeId node, Version version) {
  const auto read_all = [&](const serve::View& view) {
    for (int mode = 0; mode < flows::kFlowModes; ++mode) read_factor(view, mode);
  };
  return open(node, {{.version = version}}, read_all).has_value();
}

bool Clients::read_archive(NodeId id, Duration delay) {
  bool is_read = false;
  open(id, {}, [&](const serve::View& view) LOCKED {
    node::Node& node = *cluster_.node(id);
    ArchiveRead read{view.info().version};
    const auto add = [&](const tensor::Entries& cells) {
      std::vector<Key> keys(cells.modes());
      for (size_t i = 0; i < cells.size(); ++i) {
        for (size_t mode = 0; mode < keys.size(); ++mode) keys[mode] = cells.keys[mode][i];
        require(read.cells.emplace(keys, cells.counts[i]).second, "the history gave a cell twice");
      }
      return true;
    };
    try {
      const auto held =
          node.archive().hold(*node.ledger().state().versions.retained.at(read.version).published);
      cluster_.machine(id).sleep(delay);
      cluster_.machine(id).unlocked([&] { node.archive().search(*held, {}, add); });
    } catch (const Error& error) {
      // A node that is cut off for long cannot hold anything.
      require(error.code() == Code::kUnavailable || error.code() == Code::kGone,
              "a read of the history failed oddly: {}", error.what());
      return cluster_.mark("the history could not be read");
    }
    if (!read.cells.empty()) cluster_.mark("the history's cells were read");
    history_.archives.push_back(std::move(read));
    is_read = true;
  });
  return is_read;
}

std::optional<Document> Clients::open(NodeId node, Read read, Use use) {
  read.began = cluster_.now();
  const Version published = cluster_.highest_version();
  const auto error = cluster_.ask(node, [&](node::Node& service) {
    const auto view = read.pinned_for > 0s
                          ? service.versions().pin(read.pinned_for, std::to_string(++pins_))
                          : service.versions().view(read.query);
    read.info = {view->info(), view->coverage()};
    read.staleness_seconds = view->staleness().seconds;
    read.ended = cluster_.now();
    history_.reads.push_back(read);
    if (service.ledger().state().findings.lists(read.info.version)) note_events(read, *view);
    note_patterns(*view);
    use(*view);
  });
  if (!error) return read.info;
  spdlog::trace("read on node {}: {}", node, error->what());

  const bool opened = read.info.version != 0;
  if (error->code() == Code::kGone) {
    Loss loss{opened ? read.info.version : read.query.version.value_or(0), cluster_.now(), opened,
              read.began};
    const ledger::Versions& retained = cluster_.newest_state().versions.retained;
    if (const auto found = retained.find(loss.version); found != retained.end()) {
      loss.outlives = largest_minority(found->second.published->workers->size());
    }
    history_.losses.push_back(loss);
    cluster_.mark(opened ? "a version's rows were gone" : "a version had expired");
  } else if (error->code() == Code::kBusy && read.pinned_for > 0s) {
    require(std::string_view(error->what()).find("disk") != std::string_view::npos &&
                may_lack_room(cluster_),
            "a pin was refused with room to spare: {}", error->what());
    cluster_.mark("a pin found no room");
  } else {
    require(
        error->code() == Code::kUnavailable || (error->code() == Code::kNotFound && published == 0),
        "a read failed oddly: {}", error->what());
  }
  return std::nullopt;
}

void Clients::note_patterns(const serve::View& view) {
  const Version version = view.info().version;
  const Bytes listed = wire::encode(view.patterns()->in(version));
  require(history_.patterns.try_emplace(version, listed).first->second == listed,
          "version {} has two lists of patterns", version);
}

void Clients::note_events(const Read& read, const serve::View& view) {
  const findings::Book& book = view.findings();
  EventsRead events{read.began, read.ended, read.query.allow_stale, read.info.version,
                    book.events()};
  book.for_each_in(events.version, [&](const auto& it) { events.listed.insert(it.id); });
  history_.events.push_back(std::move(events));
}

void Clients::read_factor(const serve::View& view, int mode) {
  FactorRead factor{view.info().version, mode};
  size_t announced = 0;
  view.factor(
      mode, [&](size_t rows) { announced = rows; },
      [&](Key label, std::span<const float> values) {
        factor.labels.push_back(label);
        history_.rows.push_back({factor.version, mode, label, {{values.begin(), values.end()}}});
      });
  require(announced == factor.labels.size(), "a factor announced {} rows and had {}", announced,
          factor.labels.size());
  history_.factors.push_back(std::move(factor));
}

void Clients::read_row(const serve::View& view) {
  const Key source{0, cluster_.random().below(20)};
  auto values = view.row(flows::kSrc, source);
  history_.rows.push_back({view.info().version, flows::kSrc, source, std::move(values)});
}

}  // namespace tidecp::simulation
