#include "testing/simulation/collectors.h"

#include <spdlog/spdlog.h>

namespace tidecp::simulation {
namespace {

constexpr Duration kTurn = 25s;  // For which one log grows.
constexpr uint64_t kLogs = 4;

// Each start of a log has its own numbers, so that an id tells which start won.
constexpr uint64_t kSeqsOfStart = 1'000'000;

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
    send({producer, page.first_seq + ++starts_ * kSeqsOfStart}, 0);
    return false;
  }
  const size_t end = std::stoull(page.items[0].cursor);
  log.note_end(page.items[0].next_seq - 1, end);
  if (end == log.rows.size()) return true;
  send({producer, page.items[0].next_seq}, end);
  return false;
}

void Collectors::send(const ledger::BatchId& id, size_t from) {
  Log& log = logs_.at(id.producer);
  const size_t left = log.rows.size() - from;
  const size_t end =
      from + (cluster_.random().chance(0.7) ? left : 1 + cluster_.random().below(left));
  tensor::Entries rows(flows::kFlowModes);
  for (size_t row = from; row < end; ++row) rows.append(log.keys_of(row), log.rows.counts[row]);
  const ledger::CursorMove move{std::to_string(end), from == 0 ? "" : std::to_string(from)};

  Version version = 0;
  const auto error = cluster_.ask(cluster_.any_of(cluster_.members()), [&](node::Node& asked) {
    version = asked.batches().put(id.producer, id.seq, rows, move).version;
  });
  spdlog::trace("put {}/{} up to row {}: {}", id.producer, id.seq, end,
                error ? error->what() : fmt::format("version {}", version));
  if (!error) {
    log.note_end(id.seq, end);
    log.acknowledged.emplace_back(id.seq, version);
  } else if (error->code() == Code::kConflict) {
    cluster_.mark("a collector lost a race");
  } else {
    require(error->code() == Code::kBusy || error->code() == Code::kUnavailable,
            "a put with a cursor failed oddly: {}", error->what());
  }
}

}  // namespace tidecp::simulation
