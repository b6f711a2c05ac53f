#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/error.h"
#include "flows/batch.h"
#include "flows/unsure.h"
#include "serve/batch_site.h"
#include "serve/budget.h"
#include "serve/documents.h"
#include "serve/limits.h"
#include "serve/routes.h"
#include "serve/sensor_scope.h"
#include "serve/stray_rows.h"

namespace tidecp::serve {
namespace {

constexpr size_t kPackingBytes = 48;  // For each entry, while it is encoded for the log.
constexpr size_t kMostCursorBytes = 1024;
constexpr uint64_t kLastTime = INT64_MAX;

// Any type but these is read as a batch, because curl calls every body a form.
void refuse_other_formats(const Exchange& exchange) {
  const std::string_view type = exchange.header("Content-Type");
  if (type.starts_with("application/json") || type.starts_with("multipart/")) {
    throw Rejection(415, fmt::format("a batch is {} or {}", flows::kCsvType, flows::kBinaryType));
  }
  const std::string_view encoding = exchange.header("Content-Encoding");
  if (!encoding.empty() && encoding != "identity") {
    throw Rejection(415, fmt::format("a batch has no Content-Encoding; {} is the compact form",
                                     flows::kBinaryType));
  }
  if (!exchange.header("Content-Range").empty()) {
    throw Error(Code::kInvalid, "a batch has no Content-Range: send it whole, or as several");
  }
}

ledger::BatchId id_of(Call& call) {
  return {name_of(call, "producer"), *call.integer("seq", 0, kMaxSeq)};
}

// Empty if the call lacks that argument.
std::string cursor_of(const Call& call, const std::string& argument) {
  std::string value = call.text(argument).value_or("");
  if (value.size() > kMostCursorBytes || !std::ranges::all_of(value, absl::ascii_isgraph)) {
    throw Error(Code::kInvalid, "{} must be 1 to {} printable ASCII characters, with no space",
                argument, kMostCursorBytes);
  }
  return value;
}

std::optional<ledger::CursorMove> move_of(const Call& call) {
  if (call.text("cursor")) {
    return ledger::CursorMove{.cursor = cursor_of(call, "cursor"),
                              .previous = cursor_of(call, "previous"),
                              .time = call.integer("time", 0, kLastTime).value_or(0),
                              .keep = call.flag("keep")};
  }
  for (const char* argument : {"previous", "time", "keep", "epoch"}) {
    if (call.text(argument)) throw Error(Code::kInvalid, "{} goes only with cursor", argument);
  }
  return std::nullopt;
}

void check_memory(const Services& services, Call& call, BytesView held, size_t total) {
  const auto [producer, seq] = id_of(call);
  try {
    services.batches.check_memory(producer, seq, held.size(), total);
  } catch (const Error& error) {
    if (error.code() != Code::kBusy) throw;
    const Settings settings = services.cluster.settings();
    services.batches.note_refused(flows::sample_batch(
        settings.schema, settings.values, call.exchange().header("Content-Type"), held));
    throw;
  }
}

std::tuple<tensor::Entries, BatchService::Form, flows::BatchSites> read_entries(
    const Services& services, Call& call, size_t share, Budget::Lease& entry_memory) {
  const Settings settings = services.cluster.settings();
  Exchange& exchange = call.exchange();
  const std::string_view type = exchange.header("Content-Type");
  const auto ports = call.flag("unsure") ? flows::Ports::kWithUnsure : flows::Ports::kPlain;
  if (ports == flows::Ports::kWithUnsure && !settings.schema.is_flows()) {
    throw Error(Code::kInvalid, "this tensor is not of flows, so none of its rows is unsure");
  }
  Bytes body = exchange.take_body();
  // How many entries a body holds shows only on decoding, so first allow for one in four bytes.
  const size_t entry_bytes = settings.schema.modes() * sizeof(Key) + sizeof(double);
  const size_t most_bytes = std::min(body.size() / 4, flows::kMaxBatchEntries) * entry_bytes;
  if (!entry_memory.grow_in_turn(most_bytes, exchange.waited())) {
    const auto [producer, seq] = id_of(call);
    services.batches.refuse_if_new(producer, seq);
    entry_memory.grow_to(most_bytes);
  }
  if (most_bytes > share) {
    const size_t more =
        flows::most_entries(settings.schema, type, body) * (entry_bytes + kPackingBytes);
    if (more > share) check_memory(services, call, body, body.size() + more);
  }
  tensor::Entries entries =
      flows::decode_batch(settings.schema.unbinned(), settings.values, type, body, ports);
  entry_memory.settle(entries.size() * entry_bytes);
  const auto form =
      flows::is_binary(type, body) ? BatchService::Form::kBinary : BatchService::Form::kCsv;
  flows::BatchSites sites = flows::decode_sites(settings.schema, body);
  Bytes().swap(body);
  exchange.note_body_freed();
  return {std::move(entries), form, std::move(sites)};
}

// A resume that takes cursors back follows a restart, which ends the request.
void insist_on_epoch(const Services& services, const Call& call, const std::string& producer) {
  const std::optional<std::string> epoch = call.text("epoch");
  if (epoch && epoch != cluster_name(services.batches.cursors({.prefix = producer}).epoch)) {
    throw Error(Code::kConflict, "the cluster has resumed since that epoch");
  }
}

void put_batch(const Services& services, Sensors& sensors, Budget& memory, Call& call) {
  const auto [producer, seq] = id_of(call);
  refuse_other_formats(call.exchange());
  std::optional<ledger::CursorMove> move = move_of(call);
  insist_on_epoch(services, call, producer);
  Budget::Lease entry_memory(memory);
  auto [entries, form, sites] = read_entries(services, call, memory.capacity(), entry_memory);
  const Names named = sites.names.empty() ? Names{call.text("site").value_or("")} : sites.names;
  claim_batch(services, call.caller(), producer, named, entries);
  const std::vector<uint32_t> strays = stray_rows(services, call.caller(), entries);
  place_at_sites(services, call, {producer, seq}, move, sites, entries);
  std::optional former = place_at_site(services, call, {producer, seq}, move, entries);
  // The first try may have come before the table made them strays.
  if (!strays.empty() && services.sites.is_resend({producer, seq})) former = entries;
  for (std::vector<Key>& ports = entries.keys[flows::kPort]; const uint32_t i : strays)
    ports[i] = flows::unsure_port(ports[i]);
  const auto put = [&](tensor::Entries placed) {
    return services.batches.put(producer, seq, std::move(placed), form, move,
                                [&](size_t bytes) { entry_memory.settle(bytes); });
  };
  Acknowledgement ack;
  try {
    ack = put(std::move(entries));
  } catch (const Error& error) {
    if (!former || error.code() != Code::kConflict) throw;
    ack = put(*std::move(former));
  }
  for (const std::string& site : named) {
    if (ack.entries > 0) sensors.note(producer, site, time(nullptr));
  }
  call.reply(json::object{{"producer", producer},
                          {"seq", seq},
                          {"entries", ack.entries},
                          {"version", ack.version},
                          {"outside_window", ack.outside_window},
                          {"outside_history", ack.outside_history},
                          {"ahead_of_clock", ack.ahead_of_clock}});
}

void get_producer(const Services& services, Call& call) {
  const std::string producer = name_of(call, "producer");
  Coverage::mapped_type admitted;
  json::array receipts;
  const bool wants_receipts = !call.text("receipts") || call.flag("receipts");
  std::vector<ledger::Account> accounts = services.batches.receipts(producer);
  if (!OwnProducers(services, call.caller()).has(producer)) accounts.clear();
  for (const ledger::Account& account : accounts) {
    if (!admitted.empty() && admitted.back().second + 1 == account.first) {
      admitted.back().second = account.last;
    } else {
      admitted.emplace_back(account.first, account.last);
    }
    if (!wants_receipts) continue;
    receipts.push_back(json::object{{"first", account.first},
                                    {"last", account.last},
                                    {"entries", account.entries},
                                    {"digest", fmt::format("{:016x}", account.digest)}});
  }
  call.reply(json::object{{"producer", producer},
                          {"admitted", ranges_json(admitted)},
                          {"receipts", std::move(receipts)}});
}

void list_producers(const Services& services, Call& call) {
  const std::string prefix = call.text("prefix").value_or("");
  std::vector<std::string> first = services.batches.producers(prefix, "");
  const auto next = [&batches = services.batches, prefix,
                     own = OwnProducers(services, call.caller()), names = std::move(first),
                     at = size_t{0}]() mutable -> std::optional<json::value> {
    while (!names.empty()) {
      if (at == names.size()) {
        names = batches.producers(prefix, names.back());
        at = 0;
      } else if (const std::string& name = names[at++]; own.has(name)) {
        return json::string(name);
      }
    }
    return std::nullopt;
  };
  call.reply_with_list("producers", next);
}

// A page's `next` holds a producer's name, so one for a bound caller ends only at its own.
ledger::CursorPage cursors_of(const Services& services, const Caller& caller,
                              ledger::CursorQuery query) {
  ledger::CursorPage page = services.batches.cursors(query);
  if (!caller.is_bound()) return page;
  for (const OwnProducers own(services, caller);;) {
    std::erase_if(page.items, [&](const auto& it) { return !own.has(it.producer); });
    if (page.next.empty() || own.has(query.producer_in(page.next))) return page;
    query.after = page.next;
    ledger::CursorPage more = services.batches.cursors(query);
    std::ranges::move(more.items, std::back_inserter(page.items));
    page.next = more.next;
  }
}

void list_cursors(const Services& services, Call& call) {
  ledger::CursorQuery query{.prefix = call.text("prefix").value_or(""),
                            .from = call.integer("from").value_or(0),
                            .to = call.integer("to"),
                            .since = call.integer("since").value_or(0)};
  if (!absl::WebSafeBase64Unescape(call.text("after").value_or(""), &query.after)) {
    throw Error(Code::kInvalid, "after must be the next of an earlier reply");
  }
  const ledger::CursorPage page = cursors_of(services, call.caller(), query);
  json::array cursors;
  for (const auto& [producer, cursor, next_seq] : page.items) {
    cursors.push_back(
        json::object{{"producer", producer}, {"cursor", cursor}, {"next_seq", next_seq}});
  }
  json::object reply{{"cursors", std::move(cursors)},
                     {"next", nullptr},
                     {"serial", page.serial},
                     {"first_seq", page.first_seq},
                     {"epoch", cluster_name(page.epoch)}};
  reply["history_start"] = page.history_start ? page.history_start->low : json::value();
  reply["complete_from"] = page.complete_from ? page.complete_from->low : json::value();
  if (!page.next.empty()) reply["next"] = absl::WebSafeBase64Escape(page.next);
  call.reply(reply);
}

}  // namespace

Routes batch_routes(const Services& services, Sensors& sensors, size_t entry_bytes) {
  auto memory = std::make_shared<Budget>("batches", entry_bytes, kPatience);
  return {
      narrowed(
          {"PUT", "/v1/batches/{producer}/{seq}",
           taking({{"site"}, {"unsure"}, {"cursor"}, {"previous"}, {"time"}, {"keep"}, {"epoch"}}),
           Audience::kCollector,
           [services, &sensors, memory](Call& call) {
             put_batch(services, sensors, *memory, call);
           },
           Work::kBatch, std::bind_front(check_memory, services)}),
      narrowed(
          {"GET", "/v1/cursors",
           taking({{"prefix", Argument::kValueOrNone}, {"from"}, {"to"}, {"since"}, {"after"}}),
           Audience::kAnyToken, std::bind_front(list_cursors, services), Work::kProducers}),
      narrowed({"GET", "/v1/producers", taking({{"prefix", Argument::kValueOrNone}}),
                Audience::kAnyToken, std::bind_front(list_producers, services), Work::kProducers}),
      narrowed({"GET", "/v1/producers/{producer}", taking({{"receipts"}}), Audience::kAnyToken,
                std::bind_front(get_producer, services), Work::kProducers}),
  };
}

}  // namespace tidecp::serve
