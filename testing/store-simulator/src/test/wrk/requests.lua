-- Load for measuring the simulator itself, with the headers that a server sends.
-- wrk -t4 -c256 -d10s -s requests.lua http://127.0.0.1:7390 -- PUT|GET BODY_BYTES OBJECT_COUNT
local thread_count = 0

function setup(thread)
  thread_count = thread_count + 1
  thread:set("seed", thread_count)
end

local method, object_count, request_tail

function init(arguments)
  math.randomseed(seed)
  method, object_count = arguments[1], tonumber(arguments[3])
  local headers = {
    ["authorization"] = "AWS4-HMAC-SHA256 Credential=load/20270101/us-east-1/s3/aws4_request, "
      .. "SignedHeaders=host;x-amz-content-sha256;x-amz-date, Signature=" .. string.rep("0", 64),
    ["x-amz-content-sha256"] = "UNSIGNED-PAYLOAD",
    ["x-amz-date"] = "20270101T000000Z",
  }
  local body = method == "PUT" and string.rep("x", tonumber(arguments[2])) or nil
  request_tail = wrk.format(method, "/", headers, body):sub(#method + 3)
end

function request()
  local index = math.random(object_count)
  return string.format("%s /wayline/local/%x/key/%d", method, index % 16, index) .. request_tail
end
