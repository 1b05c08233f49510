"""Usage: make_data.py VEGA_DATA_DIRECTORY GIT_REPOSITORY OUTPUT_DIRECTORY

Writes JSON Lines to OUTPUT_DIRECTORY/tune, on which the model was tuned, and to OUTPUT_DIRECTORY/held, on which it was not.
"""
import csv, datetime, json, random, subprocess, sys

vega_directory, repository, output_directory = sys.argv[1:]
generator = random.Random(1)


def write_events(name, events):
    with open(f'{output_directory}/{name}.jsonl', 'w') as output:
        for stream, event_type, data in events:
            output.write(json.dumps({'stream': stream, 'type': event_type, 'data': data}, separators=(',', ':')) + '\n')


def draw_hex(digit_count):
    return f'{generator.getrandbits(4 * digit_count):0{digit_count}x}'


def draw_skewed(values):
    return values[int(len(values) ** generator.random()) - 1]


def format_time(index, step_ms):
    return (datetime.datetime(2027, 1, 8) + datetime.timedelta(milliseconds=index * step_ms + generator.randrange(step_ms))).isoformat(timespec='milliseconds') + 'Z'


def generate_orders():
    products = [(f'SKU-{generator.randrange(10**6):06d}', generator.randrange(50, 5000) / 100) for _ in range(800)]
    customers = [draw_hex(24) for _ in range(5000)]
    for index in range(40000):
        items = []
        for _ in range(1 + int(generator.expovariate(0.35))):
            sku, price = draw_skewed(products)
            item = {'sku': sku, 'quantity': draw_skewed(range(1, 7)), 'price': price}
            if generator.random() < 0.2:
                item['discounts'] = [{'code': draw_skewed(['SUMMER', 'STAFF', 'LOYAL', 'BULK']), 'percent': generator.choice([5, 10, 20])} for _ in range(generator.randint(1, 2))]
            items.append(item)
        yield f'till-{generator.randrange(40)}', 'OrderPlaced', {
            'time': format_time(index, 300), 'customer': {'id': draw_skewed(customers), 'tags': generator.sample(['new', 'member', 'staff', 'online', 'business'], generator.randrange(4))},
            'items': items, 'payment': {'method': draw_skewed(['card', 'cash', 'voucher']), 'authorization': draw_hex(6).upper(), 'digest': '0x' + draw_hex(16)}, 'terminal': draw_hex(4)}


def generate_scans():
    addresses = [[':'.join(draw_hex(2) for _ in range(6)) for _ in range(30)] for _ in range(60)]
    for index in range(40000):
        gateway = generator.randrange(60)
        yield f'gateway-{gateway}', 'ScanCompleted', {
            'at': 1800000000000 + 50 * index + generator.randrange(50), 'frame': {'payload': draw_hex(2 * generator.randint(4, 12)).upper(), 'crc': draw_hex(8), 'port': generator.choice([1, 2, 10])},
            'beacons': [{'mac': address, 'rssi': -generator.randint(40, 95), 'channels': sorted(generator.sample([37, 38, 39], generator.randint(1, 3)))} for address in generator.sample(addresses[gateway], generator.randrange(6))],
            'battery': round(3.7 - index / 1e5 + generator.gauss(0, 0.01), 2)}


def generate_traces():
    for index in range(30000):
        spans = []
        for _ in range(generator.randint(1, 6)):
            attributes = {'http.status': draw_skewed([200, 201, 404, 500])} if generator.random() < 0.6 else {'db.rows': int(generator.expovariate(0.05))}
            spans.append({'id': draw_hex(16), 'parent': generator.choice(spans)['id'] if spans else None, 'name': draw_skewed(['get', 'put', 'query', 'render', 'auth', 'cache']),
                          'ms': round(generator.lognormvariate(2, 1), 1), 'attributes': attributes, 'retries': [generator.randrange(500) for _ in range(int(generator.expovariate(1.5)))]})
        yield f'service-{generator.randrange(25)}', 'TraceEnded', {'trace': draw_hex(32), 'time': format_time(index, 40), 'spans': spans, 'sampled': generator.random() < 0.9}


def read_commits():
    text = subprocess.check_output(['git', '-C', repository, 'log', '--reverse', '--raw', '--no-abbrev', '--format=%x00%H|%P|%ct|%s', '95c02e4'], text=True)
    for commit in text.split('\0')[1:]:
        head, *lines = commit.splitlines()
        commit_hash, parents, seconds, subject = head.split('|', 3)
        files = [{'path': line.split()[-1], 'status': line.split()[4], 'old': line.split()[2], 'new': line.split()[3]} for line in lines if line]
        yield 'main', 'Committed', {'hash': commit_hash, 'parents': parents.split(), 'time': int(seconds), 'subject': subject, 'files': files[:40]}


def load_vega(name):
    return json.load(open(f'{vega_directory}/{name}.json'))


write_events('tune/orders', generate_orders())
write_events('held/scans', generate_scans())
write_events('held/traces', generate_traces())
write_events('held/commits', read_commits())
write_events('held/earthquakes', ((row['properties']['net'], 'Detected', row) for row in reversed(load_vega('earthquakes')['features'])))
write_events('held/flights', ((row['origin'], 'Departed', row) for row in load_vega('flights-20k')))
write_events('held/movies', (('catalog', 'Released', row) for row in load_vega('movies')))
write_events('held/counties', (('map', row.get('type') or 'Empty', row) for row in load_vega('us-10m')['objects']['counties']['geometries']))
write_events('held/arcs', (('map', 'Traced', {'points': row}) for row in load_vega('us-10m')['arcs']))
write_events('held/strikes', ((row['Origin State'], 'Reported', row) for row in csv.DictReader(open(f'{vega_directory}/birdstrikes.csv'))))
