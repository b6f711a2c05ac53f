#include "testing/simulation/collectors.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

namespace tidecp::simulation {
namespace {

constexpr Duration kTurn = 25s;  // For which one log grows.
constexpr uint64_t kLogs = 4;

// Each start of a log has its own numbers, so that an id tells which start won.
constexpr uint64_t kSeqsOfStart = 1'000'000;

constexpr int kPipelinedBatches = 4;

size_t row_of(const std::string& cursor) { return cursor.empty() ? 0 : std::stoull(cursor); }

void note_ends(Log& log, uint64_t last_seq, const std::string& cursor) {
  for (const auto end : absl::StrSplit(cursor, ','))
    log.note_end(last_seq--, row_of(std::string(end)));
}

}  // namespace

const std::string& Collectors::grow(const tensor::Entries& rows) {
  const uint64_t turn = cluster_.now().time_since_epoch() / kTurn;
  auto& [producer, log] = *logs_.try_emplace(fmt::format("log-{}", turn % kLogs)).first;
  log.rows.append(rows);
  return producer;
}

bool Collectors::advance(const std::string& producer) {
  ledger::CursorPage page;
  const auto error = cluster_.ask(cluster_.any_of(cluster_.members()), [&](node::Node& asked) {
    page = asked.batches().cursors({.prefix = producer});
  });
  if (error) {
    require(error->code() == Code::kUnavailable, "a listing failed oddly: {}", error->what());
    return false;
  }
  Log& log = logs_.at(producer);
  if (page.items.empty()) {
    if (!log.ends.empty()) cluster_.mark("a log was sent again after it was forgotten");
    send_some({producer, page.first_seq + ++starts_ * kSeqsOfStart}, "");
    return false;
  }
  const auto& [name, cursor, next_seq] = page.items[0];
  note_ends(log, next_seq - 1, cursor);
  if (row_of(cursor) == log.rows.size()) return true;
  cluster_.plan().has_pipelines&& cluster_.random().chance(0.5)
      ? send_pipeline({producer, next_seq}, cursor)
      : send_some({producer, next_seq}, cursor);
  return false;
}

void Collectors::send_some(const ledger::BatchId& id, const std::string& previous) {
  const size_t from = row_of(previous);
  const size_t left = logs_.at(id.producer).rows.size() - from;
  const size_t end =
      from + (cluster_.random().chance(0.7) ? left : 1 + cluster_.random().below(left));
  send(id, {std::to_string(end), previous}, /*is_pipelined=*/false);
}

void Collectors::send_pipeline(ledger::BatchId id, std::string previous) {
  const size_t size = logs_.at(id.producer).rows.size();
  int flying = 0;
  for (; flying < kPipelinedBatches && row_of(previous) < size; ++flying, ++id.seq) {
    const size_t from = row_of(previous);
    std::string cursor = std::to_string(from + 1 + cluster_.random().below(size - from));
    if (flying > 0) cursor += "," + previous;
    const ledger::CursorMove move{cursor, std::exchange(previous, cursor)};
    cluster_.world().spawn([this, id, move, &flying] {
      cluster_.world().run_for(cluster_.random().between(0ms, 20ms));
      send(id, move, /*is_pipelined=*/true);
      --flying;
    });
  }
  while (flying > 0) cluster_.world().run_for(10ms);
}

void Collectors::send(const ledger::BatchId& id, const ledger::CursorMove& move,
                      bool is_pipelined) {
  Log& log = logs_.at(id.producer);
  const size_t end = row_of(move.cursor);
  tensor::Entries rows(flows::kFlowModes);
  for (size_t row = row_of(move.previous); row < end; ++row)
    rows.append(log.keys_of(row), log.rows.counts[row]);

  Version version = 0;
  const auto error = cluster_.ask(cluster_.any_of(cluster_.members()), [&](node::Node& asked) {
    version = asked.batches().put(id.producer, id.seq, rows, move, is_pipelined).version;
  });
  spdlog::trace("put {}/{} up to row {}: {}", id.producer, id.seq, end,
                error ? error->what() : fmt::format("version {}", version));
  if (!error) {
    note_ends(log, id.seq, move.cursor);
    log.acknowledged.emplace_back(id.seq, version);
  } else if (error->code() == Code::kConflict) {
    cluster_.mark("a collector lost a race");
  } else {
    require(error->code() == Code::kBusy || error->code() == Code::kUnavailable,
            "a put with a cursor failed oddly: {}", error->what());
  }
}

}  // namespace tidecp::simulation
