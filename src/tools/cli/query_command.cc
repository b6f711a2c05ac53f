#include <fmt/ranges.h>

#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>

#include "flows/timestamp.h"
#include "serve/json.h"
#include "serve/limits.h"
#include "tools/cli/client_options.h"
#include "tools/cli/filter_options.h"
#include "tools/cli/hosts.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

namespace json = boost::json;

constexpr uint64_t kTableRows = 100;

struct QueryOptions {
  ClientOptions client;
  FilterOptions filter;
  std::vector<std::string> group_by;
  bool total = false;
  std::string order_by = "labels";
  std::optional<uint64_t> limit;
  bool csv = false;
  bool json = false;
};

// Prints one page after another, so that only a table has to be kept.
class Printer {
 public:
  explicit Printer(const QueryOptions& options) : options_(options) {}

  void begin(json::object page, bool has_unsure);
  void add(const json::value& row, const json::value& names);
  void end(const json::value& page);
  uint64_t rows() const { return rows_; }

 private:
  void add(TableRow fields);

  const QueryOptions& options_;
  TableRow columns_;
  size_t labels_ = 0;
  std::vector<TableRow> table_;
  uint64_t rows_ = 0;
};

void Printer::begin(json::object page, bool has_unsure) {
  if (options_.json) {
    page.erase("next");
    page.erase("rows");
    const std::string text = serve::to_text(page);
    return fmt::print("{}, \"rows\": [\n", text.substr(0, text.rfind('}')));
  }
  columns_ = json::value_to<TableRow>(page.at("group_by"));
  labels_ = columns_.size();
  columns_.insert(columns_.end(), {"count", "cells"});
  if (has_unsure) columns_.emplace_back("unsure");
  add(columns_);
}

void Printer::add(const json::value& row, const json::value& names) {
  if (++rows_; options_.json) return fmt::print("{}{}", rows_ > 1 ? "," : " ", serve::to_text(row));
  TableRow fields;
  for (const std::string& name : columns_) {
    const json::value& value = row.at(name);
    const bool is_time = name == "hour" && !options_.csv;
    fields.push_back(is_time ? flows::format_timestamp(value.to_number<uint64_t>())
                             : client::named(value, &names));
  }
  add(std::move(fields));
}

// No label can hold a comma or a quote, or begin a formula.
void Printer::add(TableRow fields) {
  options_.csv ? fmt::print("{}\n", fmt::join(fields, ",")) : table_.push_back(std::move(fields));
}

void Printer::end(const json::value& page) {
  if (options_.json) fmt::print("]}}\n");
  if (table_.size() > 1) print_table(table_, labels_);
  if (std::fflush(stdout) != 0) throw Error(Code::kIo, "could not write the output");
  if (page.at("total").is_null()) {
    return fmt::print(stderr,
                      "Version {} has too many such rows to count. These are the first {}.\n",
                      plain(page.at("version")), rows_);
  }
  const auto total = page.at("total").to_number<uint64_t>();
  fmt::print(stderr, "Version {} has {} such row{}.{}\n", plain(page.at("version")),
             with_commas(total), total == 1 ? "" : "s",
             rows_ < total ? fmt::format(" These are the first {}: raise --limit.", rows_) : "");
}

bool has_unsure(const json::value& page) {
  return std::ranges::any_of(page.at("rows").as_array(), [](const json::value& row) {
    const json::value* const unsure = row.as_object().if_contains("unsure");
    return unsure != nullptr && unsure->to_number<double>() != 0;
  });
}

// The columns are chosen before the later pages are read, so the query's total has to tell.
bool total_has_unsure(client::Cluster& cluster, json::object body) {
  body["group_by"].emplace_array();
  return has_unsure(post_read(cluster, "/v1/query", body));
}

void run(const QueryOptions& options) {
  json::object body = options.filter.body();
  if (options.total || !options.group_by.empty()) {
    std::vector<std::string> modes = options.group_by;
    std::erase(modes, "");
    body["group_by"] = json::value_from(modes);
  }
  body["order_by"] = options.order_by;
  client::Cluster cluster = options.client.cluster();
  await_acknowledged(cluster);
  const uint64_t limit =
      options.limit.value_or(options.csv || options.json ? UINT64_MAX : kTableRows);
  for (Printer printer(options);;) {
    // With no limit in the first request, a result that cannot be listed is refused at once.
    body.erase("first");
    if (printer.rows() > 0 || limit <= serve::kMaxCells) {
      body["limit"] = std::min(limit - printer.rows(), serve::kMaxCells);
    } else if (options.limit) {
      body["first"] = std::min<uint64_t>(limit, INT64_MAX);
    }
    const json::value page = post_read(cluster, "/v1/query", body);
    if (printer.rows() == 0) {
      const bool goes_on = !options.json && !page.at("next").is_null() && limit > serve::kMaxCells;
      printer.begin(page.as_object(),
                    has_unsure(page) || (goes_on && total_has_unsure(cluster, body)));
    }
    const json::value names =
        options.csv || options.json ? json::object() : names_in(cluster, page.at("rows"));
    for (const json::value& row : page.at("rows").as_array()) printer.add(row, names);
    body["after"] = page.at("next");
    if (body["after"].is_null() || printer.rows() == limit) {
      printer.end(page);
      return print_warning(page);
    }
  }
}

}  // namespace

void add_query_command(CLI::App& app) {
  auto options = std::make_shared<QueryOptions>();
  CLI::App* command = app.add_subcommand("query", "List or sum stored cells: who talked to whom");
  options->client.add_to(*command)->required();
  options->filter.add_to(*command);
  CLI::Option* group_by =
      command->add_option("--group-by", options->group_by, "The modes to keep apart [all]")
          ->delimiter(',');
  command->add_flag("--total", options->total, "Sum all into one row")->excludes(group_by);
  command
      ->add_option("--order-by", options->order_by,
                   "labels, or count, cells or unsure, largest first")
      ->capture_default_str();
  command
      ->add_option("--limit", options->limit, "How many rows to print [100 in a table, else all]")
      ->check(CLI::PositiveNumber);
  CLI::Option* csv = command->add_flag("--csv", options->csv, "Print CSV");
  command->add_flag("--json", options->json, "Print one JSON document")->excludes(csv);
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli
